# The first start after a restore deleted the files that the backup lacked

**Found by** an independent model-run test of the operator's runbooks. A newer backup could then not bring them back, although
`reclaim --delete` had never run.

**Cause.** The scan, its requester and the comparison with the namespace each took a file without metadata for a deleted one. A
rising watermark did the same on servers without a record of the file.

**Fix.** The scan applies the event log instead of guessing. Until `reclaim --delete`, the ids from the backup's floor to the
restore are exempt from the comparison, and watermarks stay below them.

**Cost.** Tombstones accumulate until `reclaim --delete`.

**Test.** `RestoreTest.ANewerBackupStillHasItsFiles`.
