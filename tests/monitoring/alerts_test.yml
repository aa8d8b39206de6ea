# Tests for `promtool test rules`. Each input has one sample a minute.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - name: A healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="stripeflow"}', values: 1x30}
      - {series: stripeflow_healthy, values: 1x30}
      - {series: 'stripeflow_healthy{server="0"}', values: 1x30}
      - {series: stripeflow_servers_unprotected, values: 0x30}
      - {series: 'stripeflow_rebuild_remaining_files{server="0"}', values: 1x30}
      - {series: 'stripeflow_rebuilt_bytes_total{server="0"}', values: 0+100x30}
      - {series: 'stripeflow_unrecoverable_fragments{server="0"}', values: 0x30}
      - {series: 'stripeflow_checksum_errors_total{server="0"}', values: 3x30}
      - {series: 'stripeflow_slow{server="0"}', values: 0x27 1x2}
      - {series: 'stripeflow_space_available_bytes{server="0"}', values: 11x30}
      - {series: 'stripeflow_space_capacity_bytes{server="0"}', values: 100x30}
      - {series: stripeflow_etcd_used_bytes, values: 39x30}
      - {series: stripeflow_etcd_quota_bytes, values: 100x30}
      - {series: 'stripeflow_etcd_latency_seconds_bucket{le="0.25"}', values: 0+100x30}
      - {series: 'stripeflow_etcd_latency_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 30m, exp_samples: []}
  - name: Each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="stripeflow"}', values: 0x30}
      - {series: stripeflow_healthy, values: 0x30}
      - {series: 'stripeflow_healthy{server="0"}', values: 1x30}
      - {series: stripeflow_servers_unprotected, values: 1x30}
      - {series: 'stripeflow_rebuild_remaining_files{server="0"}', values: 1x30}
      - {series: 'stripeflow_rebuilt_bytes_total{server="0"}', values: 100x30}
      - {series: 'stripeflow_unrecoverable_fragments{server="0"}', values: 1x30}
      - {series: 'stripeflow_checksum_errors_total{server="0"}', values: 0+1x30}
      - {series: 'stripeflow_slow{server="0"}', values: 1x30}
      - {series: 'stripeflow_space_available_bytes{server="0"}', values: 9x30}
      - {series: 'stripeflow_space_capacity_bytes{server="0"}', values: 100x30}
      - {series: stripeflow_etcd_used_bytes, values: 41x30}
      - {series: stripeflow_etcd_quota_bytes, values: 100x30}
      - {series: 'stripeflow_etcd_latency_seconds_bucket{le="0.25"}', values: 0x30}
      - {series: 'stripeflow_etcd_latency_seconds_bucket{le="1"}', values: 0+100x30}
      - {series: 'stripeflow_etcd_latency_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 10}]
