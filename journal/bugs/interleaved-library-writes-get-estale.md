# Interleaved library writes got `ESTALE` after a rebalance

**Found by** a model-run test of the fix that keeps a moved write from undoing a later one. It was a regression of that fix.

**Symptom.** An old and a new handle wrote disjoint, interleaved extents of a moved file. The old handle's write failed for 12 of 12 files.

**Cause.** The order was checked on the span of each write, from its first to its last byte.

**Fix.** The follower and the log compare the extents themselves. Beyond 1,024 later writes of one file during one unfinished call, the oldest ones still count as one span.

**Test.** `RebalanceTest.InterleavedWritesOfAnOldAndANewHandleBothSucceed`.
