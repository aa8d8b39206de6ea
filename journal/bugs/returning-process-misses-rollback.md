# A process that reopened its disk after a failover missed a rollback

**Found by** an independent model-run test of [commit records](../commit-records.md), before their release.

**Symptom.** A home acknowledged a write, was paused before its next heartbeat, and failed over. Its disk was rolled back between the close of its store and
the reopening, while the holder of the parity was down. Reads returned the old bytes for good.

**Cause.** A returning process does not ask its peers for its position, and could not publish it, since its incarnation was superseded.

**Fix.** The process keeps its last position across the reopening, and registers as stale if the disk ends before it. A query would wait for peers without need.

**Test.** `ReturningProcessTest.ARollbackBeforeItReopensItsDiskIsDetectedBesideAnyAbsentDomain`.
