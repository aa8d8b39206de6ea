# A server gave up its shard as too full after its disk had room again

**Found by** an independent model-run test of the core.

**Symptom.** A catch-up got `ENOSPC` while a second domain was down. The operator freed space and started that domain. The server then failed over, and waited for still more space.

**Cause.** The catch-up never forgot a refused record.

**Fix.** The refusal counts only until the next successful append, and for at most 2 s.

**Cost.** None.

**Test.** `FullCatchUpTest.ServerThatGetsRoomBeforeItCanFailOverKeepsItsShard`
