# A restore of etcd took repaired disks for lost ones

**Found by** an independent model-run test of the operator's runbooks. With two disks replaced in turn since the backup, intact
files gave `EIO`. So did a backup from during a repair, with one other disk lost.

**Cause.** The backup's disk ids and pending repairs were outdated, so two disks counted as lost at once.

**Fix.** Both come from the servers' snapshots ([restore](../../docs/internals/restore.md)).

**Test.** `RestoreTest.DisksThatWereReplacedSinceTheBackupAreNoLoss`, `UpgradeTest.TheEtcdDataFromBeforeTheUpgradeCanBeRestored`.
