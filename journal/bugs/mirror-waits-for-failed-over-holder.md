# Reads of a failed write waited for a holder that had failed over

**Found by** the simulator, in seed 300771 of the failover focus, once in 1,500 seeds.

**Symptom.** With one disk of a file left, reads of a fragment without a known group timed out, although they should continue without parity.

**Cause.** Concurrent reads share one attempt to store a mirror, which lists the possible holders once. Overlapping retries kept it alive after the last holder had failed over.

**Fix.** The attempt ends when it reaches a holder that has failed over, and the retries start a new one.

**Cost.** One retry of those reads.

**Test.** `FailedWriteTest.OverlappingReadsEndWhenTheOnlyMirrorHolderFailsOver`.
