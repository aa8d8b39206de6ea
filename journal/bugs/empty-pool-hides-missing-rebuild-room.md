# An empty pool hid that a full one had no room for a rebuild

**Found by** a model-run test of placement pools, from the code.

**Symptom.** `cluster status` and `doctor` gave no `rebuild room` warning beside an empty pool.

**Cause.** The check summed the free space of all pools, but a rebuild stays within its own.

**Fix.** It checks each pool with those that are linked to it.

**Limit.** It still assumes that every file can use all servers of its pool.

**Test.** `RebuildRoomCheckTest.EmptyPoolIsNoRoomForAFullOneUnlessTheyAreLinked`
