# Files on added servers had no spare, and their rebuild never ended

**Found by** a model-run test of the operator's tools.

**Symptom.** Three servers were added to eight full ones, and a rebalance succeeded. The rebuild of one added server then filled the other two and stopped. The rebalance had also narrowed files from 8 stripes to 3.

**Cause.** A layout left out the servers that were short of space entirely, although the reserve assumes that a rebuild can use every server.

**Fix.** They become spares, until the set has the size that it would have had without the shortage. A shortage does not lower the stripe count of a rebalance's copy.

**Cost.** Truncates and size queries of these files involve those spares, and their loss counts as one in the file.

**Tests.** `RebuildReserveTest.AddedServerIsRebuiltAfterNewFilesHaveFilledIt`, `PlacementTest.ServersThatAreShortOfSpaceRemainSpares` and `ShortageDoesNotNarrowAFileThatKeepsItsWidth`.
