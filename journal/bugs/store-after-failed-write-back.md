# `msync` wrote nothing after a failed write-back

**Found by** an independent model-run test of the clients. After `ENOSPC`, a program stored the previous values again. `msync` succeeded, and 3 of 4 MiB kept the failed bytes.

**Cause.** The pages equalled the mount's copies, although the file no longer did.

**Fix.** A failed write-back marks its changed bytes as unknown, and the page's next write-back includes them. Deleting the copy would write the whole page over other hosts' bytes.

**Test.** `FailedWriteBackTest.LaterStoresOfTheOldOrTheNewBytesAreWritten`.
