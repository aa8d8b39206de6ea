# A server with a failing disk never failed over if it was restarted

**Found by** an independent model-run test of the core.

**Symptom.** The server exited at each write and was restarted after 5 s. Writes timed out.

**Cause.** Each start renewed the lease before it had expired.

**Fix.** A server whose disk has failed gives its shard up before it exits, if parity covers that. Each restart still
takes the shard back until the next failure.

**Cost.** The exit can take 3 s longer without a metadata service.

**Test.** `FailoverTest.ServerThatIsRestartedAfterEachDiskFailureFailsOver`
