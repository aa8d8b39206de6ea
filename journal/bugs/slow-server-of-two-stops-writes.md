# A briefly slow server of two stopped all writes

**Found by** an independent model-run test of failover.

**Symptom.** One server was starved of CPU for at most 15 s. A write then timed out after 45 s.

**Cause.** The server gave up its shard although writes need two domains, and reads kept it away.

**Fix.** A crawling server keeps its shard unless two domains remain. One that is away returns after three leases if
writes need it.

**Cost.** With two domains, a crawling server sets the pace of reads too.

**Test.** `CrawlingServerTest.KeepsItsShardIfWritesWouldStopWithoutIt`
