# A restore of etcd reused incarnations

**Found by** an independent model-run test of the operator's runbooks. A server restarted after the backup and started late after
the restore. An acknowledged overwrite then left 8 of 32 stripe units with the old bytes.

**Cause.** The acting owner took the backup's incarnation plus 1, so its versions lost against older fragments.

**Fix.** Each server saves a snapshot of the membership, and a [restore](../../docs/internals/restore.md) replaces the backup's with the
latest one, 1,024 incarnations higher. Assuming the worst about every server, without snapshots, was rejected: two servers that
were rebuilt or drained would block the cluster for good.

**Cost.** etcd's format is 4. Each change of the view costs each server one call and one small flushed file. After
`accept-restore`, calls wait 1.1 leases, and until all but one failure domain have started.

**Test.** `RestoreTest.AnActingOwnerReusesNoIncarnation`, `specs/restore.pml`, `simulate --focus restore`.
