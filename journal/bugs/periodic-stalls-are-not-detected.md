# A server that stalls in bursts sets the pace of all calls (open)

**Found by** an independent model-run test of the core.

**Symptom.** One of five servers, or its disk, stalls for 90% of each period of 0.1 to 3 s. It stays `healthy`, and writers get 7 to 20% of their rate. No data is wrong.

**Cause.** From reading the code: the straggler detector needs uninterrupted evidence, and each running phase resets it. Nothing adds up the stalls of a lease.

**Options.** None was built. A failover for late timers alone would also move the shards of all servers on a host that is overloaded as a whole.

**Test.** `KnownFailoverIssueTest.ServerThatStallsPeriodicallyFailsOver`, an expected failure.
