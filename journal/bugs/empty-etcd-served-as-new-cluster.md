# An empty etcd answered as a new cluster, and replaced its backups

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every etcd member started on an empty directory, as with an unmounted disk or a failed restore. Intact files gave `ENOENT` or `ESTALE`,
`cluster status` said that the cluster was protected, and eight hourly backups removed every snapshot that had the names.

**Cause.** A metadata service creates a cluster in an empty etcd, and zero of zero servers confirmed that etcd was current.

**Fix.** Until a storage server has registered, names wait, `etcd backup` fails and the status lists a problem. A server with data has another cluster id, so it never registers.

**Limit.** A server with an empty disk that starts at that time does register, and the cluster then counts as new.

**Cost.** In a new cluster, `mkdir`, `ls` and quotas wait for the first server.

**Test.** `SingleEtcdMemberTest.AnEmptyDiskIsNeitherServedNorBackedUp`.
