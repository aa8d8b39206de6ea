# A process that was killed in an unlock cost another one its mapped stores

**Found by:** an independent model-run test of the fix of [interrupted
locks](interrupted-lock-takes-effect.md), which caused it.

**Symptom:** `msync` of the other process gave `EIO`, and its stores were gone.

**Cause:** The cancelled unlock marked its locks as lost, which fences the file's write-back.

**Fix:** An unlock or a downgrade runs to its end without its caller.

**Test:** `InterruptedLockTest.TheUnlockOfAKilledProcessCompletesAndFencesNobody`.
