# A restore of etcd lost truncates and deletions

**Found by** an independent model-run test of the operator's runbooks. Reads from a server that had missed a truncate timed out,
or returned the truncated bytes. A truncate in progress was enough, also without parity.

**Cause.** The event was only in the lost etcd, and peers send truncates only to a stale disk.

**Fix.** After a [restore](../../docs/internals/restore.md), every disk scans like a stale one. It also sends each peer the truncates that
only it has, and deletes the files whose tombstones the peer has dropped.

**Test.** `RestoreTest.AnAbsentServerLearnsOfATruncate`, `RestoreTest.ATruncateThatOnlyALateServerHasAppliedReachesTheOthers`,
`RestoreTest.AnAbsentServerLearnsOfADeletionBelowTheWatermarks`.
