# A test's setup raced the end of a repair

**Found by** other seeds of `DamageMarkTest.MarkForAnotherReturningShardRevealsNoOlderWrite`. Six of about 300 failed its precondition.

**Cause.** The test needs a write during a failover while another shard's repair is unfinished. Both wait for that failover, and the repair could end during the client's backoff. The product was right.

**Fix.** A second file is unreadable during the write, so the repair retries it for 15 s. 300 seeds pass, and the test still fails without the safeguard in `DamageMarker::MarkFile`.
