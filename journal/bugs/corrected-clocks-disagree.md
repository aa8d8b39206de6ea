# On a host with a slow clock, a write overrode a later `futimens`

**Found by:** an independent model-run test of the fix of [slow
clocks](slow-clock-keeps-modification-time.md), which caused it.

**Symptom:** 25 of 80 files kept the write's time after some metadata replies had been 50 ms late.

**Cause:** Each event loop corrected the clock from its own sample.

**Fix:** A process has one correction, and changes it only if a sample contradicts it.

**Test:** `ClusterClockDeathTest.TheEventLoopsOfAProcessAgreeDespiteALateReply`.
