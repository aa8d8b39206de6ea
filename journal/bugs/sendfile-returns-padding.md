# `sendfile` returned padding during a metadata outage

**Found by** an independent model-run test of the clients. It returned 4,096 bytes of a tail of 100.

**Cause.** The mount could not end the inflation, and relied on its short reply for that. The kernel ignores that size after a concurrent write.

**Fix.** Such a read is tried again, and then fails with `EIO`. Without a backing file it may be a mapping's, so it fails only beside a write.

**Test.** `MappedFileTest.SendfileReturnsNoPaddingIfTheInflationCannotEnd`.
