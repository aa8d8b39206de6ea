# 48,000 asynchronous writes stalled their client

**Found by** an independent model-run test of the clients.

**Symptom.** Disjoint writes of 4 KiB to one file missed a timeout of 20 s, and a call on another file took 24 s.

**Cause.** Each write compared itself with every earlier unfinished one.

**Fix.** `WriteOrder` finds the overlapping writes through an index by offset.

**Cost.** An index entry for each write.

**Test.** `WriteOrderTest.HalfAMillionDisjointWritesDoNotWait`
