# Thousands of growing truncates made a file unreadable in a failover

**Found by** three independent model-run tests.

**Symptom.** After 3,300 truncates to increasing sizes on 16 servers, one killed server made reads time out, and it was
never rebuilt.

**Cause.** A shard listing and the copying of size marks sent all of a file's truncates in one frame. Merging them took
quadratic time.

**Fix.** Listings return the truncates in pages, the copying leaves them out, and a merge uses binary search. The list
itself was [bounded later](growing-truncates-have-no-bound.md).

**Cost.** None.

**Test.** `RebuiltShardTest.FileWithMoreTruncatesThanFitAFrameFailsOverAndIsRebuilt`
