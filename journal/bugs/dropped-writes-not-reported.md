# `run` exited with 0 after a killed child's buffered writes were dropped

**Found by** an independent model-run test of the clients. A server was paused, and the job killed its logging process.

**Cause.** The interrupted calls of a killed process were never reported, but its `close` had dropped writes that had returned.

**Fix.** A `close` that drops buffered writes is reported.

**Test.** `BufferedJobTest.TheDroppedWritesOfAKilledChildFailTheJob`.
