# Write-back of unchanged bytes undid another host's write

**Found by** an independent model-run test of the mount. An element between two mapped stores lost its `pwrite` (19 of 20).

**Cause.** Changes less than 16 bytes apart were merged into one extent.

**Fix.** Only changed bytes are written.

**Cost.** Storing 32 MiB of consecutive 64-bit integers over zeros took 4.47 s instead of 0.34 s, and reading them 0.61 s instead of 0.14 s.
Random bytes took 0.54 s instead of 0.49 s. One run each, on a busy machine.

**Test.** `MappedFileTest.WriteBackKeepsAnotherMountsByteBetweenTwoStores`.
