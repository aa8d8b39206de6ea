# A truncate committed after its caller had lost its lock

**Found by:** an independent model-run test of the core.

**Symptom:** A holder's `ftruncate` was under way when its host was cut off. It returned success after the
partition, and zeroed data that the next holder had read under the lock.

**Cause:** The fence was checked once, before a commit request that is repeated for 2 minutes.

**Fix:** The request names the lock's session, and its transaction requires that session to be open.

**Test:** `LockLeaseTest.ATruncateDoesNotCommitAfterItsLockIsLost`.
