# A restore ended on the report of a disk without a snapshot

**Found by** the simulator, in seed 9852 of the restore focus.

**Symptom.** Of two servers, one was on a new disk, and the other reported three seconds late. The restore took the membership of the backup, in which the
late server was still being repaired. The cluster counted two losses, and waited for `--accept-data-loss`.

**Cause.** Half of the domains suffice for a restore, and the new disk counted for its domain although it had no snapshot.

**Fix.** Only reports with a snapshot count for that half.

**Cost.** If no server has a snapshot, as before release 0.4.0, a restore waits for all of them.

**Test.** `RestoreTest.ADiskWithoutASnapshotDoesNotReplaceTheReportOfALateServer`.
