# Write-back undid a truncate

**Found by** an independent model-run test of the mount. After a store at 1 MiB and `ftruncate` to 4,096, the file had 1,048,583 bytes (5 of 5).

**Cause.** The reply to the truncate had an inflated size, so the kernel kept the pages past the new end.

**Fix.** With cached pages, the reply has the real size. Another host's truncate lowers the inode before it returns.

**Test.** `MappedFileTest.WriteBackDoesNotUndoATruncate`.
