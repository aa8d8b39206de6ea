# A restore missed two losses of which only etcd knew

**Found by** the model that rewrote the restore, by reasoning; both now show in the simulator.

| Lost together with etcd | Effect |
|---|---|
| Without parity, a disk's writes since the servers' last snapshot | The disk serves its older bytes. |
| Disks of two domains, just after a failover that no other server has saved | The shard's own disk serves its older bytes instead of `EIO`. |

**Cause.** No surviving disk has any trace of the lost writes.

**Fix.** Both now leave [a record on other disks](../restore-witnesses.md) before a write is acknowledged.

**Test.** `RestoreTest.AnOldDiskFromAfterTheLastSnapshotIsRefusedWithoutParity` and `LostDisksHideNoWriteOfAFailoverThatHasJustBegun`.
