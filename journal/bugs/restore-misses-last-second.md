# A restore misses two losses of which only etcd knew (open)

**Found by** the model that rewrote the restore, by reasoning; both now show in the simulator.

| Lost together with etcd | Effect |
|---|---|
| Without parity, a disk's writes since the servers' last snapshot | The disk serves its older bytes. |
| Disks of two domains, just after a failover that no other server has saved | The shard's own disk serves its older bytes instead of `EIO`. |

**Cause.** No surviving disk has any trace of the lost writes.

**Fix.** None. The first needs a flush on another server for every write, which is the cost that `none` exists to avoid. For the
second, treating every shard as failed over [damaged the surviving disks](restore-damages-surviving-disks.md). An acting owner could
wait for the snapshots of three other domains, which a cluster may not have; that was not tried.

**Test.** `RestoreTest.AnOldDiskFromAfterTheLastSnapshotIsRefusedWithoutParity` and
`TwoLostDisksHideNoWriteOfAFailoverThatNoSnapshotShows`, both expected failures.
