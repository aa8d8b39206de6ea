# A small `writev` append was not contiguous

**Found by** an independent model-run test of the mount. 13 of 1,034 records of 1,000 buffers had another mount's bytes inside.

**Cause.** The kernel sends one request for each 256 buffers, and the mount gave up its append lock between two of them.

**Fix.** After a request of 256 bytes or more, it keeps the lock until a barrier, which needs the inode's lock, shows that the call has ended.

**Cost.** Other hosts' appends wait for the whole of a large one.

**Test.** `AppendOffsetTest.AppendsOfManyBuffersFromTwoMountsAreContiguous`.
