# A restore of etcd brought back an outdated `rebuilt`

**Found by** an independent model-run test of the operator's runbooks. A server had returned since the backup, and was absent at
the restore. `is_protected` was true, and one lost disk then gave zeros.

**Cause.** The backup's shard record said that the disk was not needed, so no rebuild ran.

**Fix.** The shard's state comes from the servers' snapshots ([restore](../../docs/internals/restore.md)). A returning disk saves its own
before it serves, and a recalled shard stays rebuilt only if its disk has reported.

**Test.** `RestoreTest.AServerThatHasReturnedIsRebuiltAgain`, `RestoreTest.ServersThatWereRebuiltSinceTheBackupAreNotNeeded`.
