# Without failover, a server that stayed down after a power loss blocked all reads

**Found by** an independent model-run test of the storage servers. Reads of bytes whose home was running timed out.

**Cause.** The scan after a crash left out a peer without a lease only if failover was on.

**Fix.** It now does so in any case.

**Test.** `SlowScanTest.AReadDoesNotWaitForAServerThatStaysDownAfterAPowerLoss`.
