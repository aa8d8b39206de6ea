# `cluster up --accept-data-loss` had no effect on servers that were already waiting

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After a plain `cluster up` had timed out on two stale disks, the command with the flag timed out
too.

**Cause:** It passed the flag only to the processes that it started.

**Fix:** It first stops the running servers that have not been admitted.

**Test:** `DamageTest.UpAcceptsALossForServersThatAlreadyWaitForThatDecision`.
