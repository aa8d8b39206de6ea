# Paused clients stalled degraded reads one after another

**Found by** reading the code, and then shown in the simulator.

**Symptom.** Eight paused clients delayed a fetch by 32 s.

**Cause.** Fetches got their permits in arrival order, so each paused client held all of them for its own timeout.

**Fix.** Connections take turns, so the stalled ones hold permits together and are closed together.

**Cost.** None. One timeout covers at most as many clients as there are permits, 32 to 128.

**Test.** `StalledFetchTest.ManyStalledClientsDoNotTakeTurns`
