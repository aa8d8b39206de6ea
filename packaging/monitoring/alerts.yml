# Prometheus alert rules. They expect all Stripeflow targets in a job named `stripeflow`.
groups:
  - name: stripeflow
    rules:
      - alert: StripeflowTargetDown
        expr: up{job="stripeflow"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Run "stripeflow doctor" on that host.
      - alert: StripeflowNoMetadataService
        expr: absent(stripeflow_healthy{server=""} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata service is healthy, so calls wait
          action: Run "stripeflow cluster status".
      - alert: StripeflowProtectionReduced
        expr: >-
          max(stripeflow_servers_unprotected) > 0
          or count(stripeflow_healthy{server!=""} == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Data lacks its full redundancy, as while a storage server is absent or being rebuilt
          action: Run "stripeflow cluster status", and see "Failed disk or host" in operations.md.
      - alert: StripeflowRebuildStalled
        expr: >-
          (stripeflow_rebuild_remaining_files > 0 or stripeflow_rebuild_remaining_bytes > 0)
          and changes(stripeflow_rebuild_remaining_files[10m]) == 0
          and increase(stripeflow_rebuilt_bytes_total[10m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The rebuild of server {{ $labels.server }} makes no progress
          action: Run "stripeflow doctor".
      - alert: StripeflowDataLost
        expr: stripeflow_unrecoverable_fragments > 0
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.server }} has fragments that parity cannot restore
          action: Run "stripeflow damaged" to list the files.
      - alert: StripeflowChecksumErrors
        expr: increase(stripeflow_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The disk of server {{ $labels.server }} has returned damaged records
          action: Run "stripeflow scrub", and consider replacing the disk.
      - alert: StripeflowServerSlow
        expr: avg_over_time(stripeflow_slow[10m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.server }} is much slower to {{ $labels.direction }} than its peers
          action: See "Slow server" in operations.md.
      - alert: StripeflowDiskNearlyFull
        expr: stripeflow_space_available_bytes / stripeflow_space_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 10% of server {{ $labels.server }} is available
          action: See "Full disk" in operations.md.
      - alert: StripeflowEtcdNearlyFull
        expr: max(stripeflow_etcd_used_bytes / stripeflow_etcd_quota_bytes) > 0.4
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: etcd has used over 40% of its quota, and creates fail at 50%
          action: See "Full etcd" in operations.md.
      - alert: StripeflowEtcdSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(stripeflow_etcd_latency_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One etcd transaction in 100 takes over 0.5 s
          action: Check the disks of the metadata hosts.
