# An empty etcd answered as a new cluster, and replaced its backups

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every etcd member started on an empty directory, as with an unmounted disk or a failed restore. Intact files gave `ENOENT` or `ESTALE`,
`cluster status` said that the cluster was protected, and eight hourly backups removed every snapshot that had the names.

**Cause.** A metadata service creates a cluster in an empty etcd, and zero of zero servers confirmed that etcd was current.

**First fix.** Until a storage server has registered, names wait and `etcd backup` fails. But a server with an empty disk did register, so one host without its disk still made a new cluster.

**Fix.** `cluster init` and `cluster up` write `tls/creation-permit`. A service creates a cluster only after it has removed that file, and each service removes its copy once it sees a cluster.
The operator's `site` directory keeps one, which may be copied again. So the permit of `cluster init` also needs all its servers to have started, and none is valid if a server knows a cluster.
Configurations of earlier releases have no permit. `meta create-cluster` needs none.

| Rejected option | Reason |
|---|---|
| Only a separate command | The installation steps of 0.4.0 would wait for ever. |
| A cluster id in the configuration | It does not tell the first start from one on empty disks, and old configurations lack it. |
| Only wait until all servers report empty disks | On a single host, one unmounted disk satisfies that. |

**Cost.** The first start of a site waits for all servers, and the service needs write access to `tls`.

**Tests.** `SingleEtcdMemberTest.EmptyDisksDoNotBecomeANewCluster`, `APermitNeedsEmptyDisksOnAllServers` and `AnEmptyDiskIsNeitherServedNorBackedUp`.
