# Without parity, one absent server blocked reads from the others after a restore

**Found by** an independent model-run test of the new restore. Their reads timed out.

**Cause.** The scan after a restore waited for every server of the file.

**Fix.** Without parity it skips a server that has no lease. That server exchanges the truncates in both directions when it
starts.

**Test.** `RestoreTest.WithoutParityAnAbsentServerBlocksOnlyItsOwnBytes`.
