# With parity and no failover, one absent server blocked all reads after a restore

**Found by** an independent model-run test of the restore. Reads of bytes whose home was running timed out.

**Cause.** The scan after a restore may leave out one domain, but did so only for a shard with an acting owner.

**Fix.** Without failover, a server that has no lease one lease duration after the start of the scan counts as absent too.

**Test.** `RestoreTest.WithoutFailoverAnAbsentServerBlocksOnlyItsOwnBytes`.
