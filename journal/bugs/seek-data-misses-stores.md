# `SEEK_DATA` skipped mapped stores

**Found by** an independent model-run test of the mount. It returned `ENXIO` for bytes that `pread` returned (5 of 5).

**Cause.** The kernel writes no page back before that request.

**Fix.** The mount has them written back first.

**Test.** `MappedFileTest.SeekDataFindsAStore`.
