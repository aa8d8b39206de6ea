# A server whose start failed repeatedly never failed over

**Found by** an independent model-run test of the core.

**Symptom.** With an invalid `pool_size` and a restart every 5 s, every call that needed the server timed out.

**Cause.** Each start renewed the lease before it failed, and only a failed disk released the lease.

**Fix.** Every exit with an error releases the lease.

**Cost.** Each attempt still takes the shard back for a moment.

**Test.** `FailoverTest.ServerThatIsRestartedAfterEachFailedStartFailsOver`
