# After a rebalance, a library write replaced a later one of another handle

**Found by** a review of the manual, which stated it as a limit.

**Cause.** A write through a handle from before the move fails on the original, and is repeated on the copy. Only the writes of the same handle waited for that.

**Fix.** The client logs the attempts that start while an earlier modification is unfinished. An attempt that would follow a later, overlapping one fails with `ESTALE` and stores nothing.
The later write cannot wait instead: its handle does not know that its file is a copy, so it would have to wait for the stalled writes of unrelated files.

**Cost.** The earlier write fails, although most of its bytes may not overlap. Beyond 1,024 later writes to the copy, their spans are merged, so a write between them fails too.

**Test.** `RebalanceTest.AWriteOfAnOldHandleReplacesNoLaterWriteOfANewOne`.
