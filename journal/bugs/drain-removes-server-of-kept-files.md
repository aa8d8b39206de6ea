# A drain removed servers that a newer backup needed

**Found by** an independent model-run test of the runbooks. After the restore of an older backup, two drains and the restore of a
newer backup, its files gave `EIO` or timed out.

**Cause.** A drain sees only the files that etcd has.

**Fix.** It moves no shard and removes no server while the servers keep such files, and names `reclaim --delete` as the way to
give them up.

**Test.** `LifecycleTest.AServerIsNotRemovedWhileFilesOfANewerBackupAreKept`.
