# `copy_file_range` dropped mapped stores

**Found by** an independent model-run test of the mount. About 4% of the increments of a counter in the same page were lost.

**Cause.** After `FUSE_COPY_FILE_RANGE`, the kernel truncates the whole pages of the target range.

**Fix.** If the target is open with `O_RDWR`, the mount answers `EOPNOTSUPP`, and the kernel copies with ordinary writes.

**Cost.** Such a copy passes through a pipe in the kernel. Not measured.

**Test.** `MappedFileTest.ACopyKeepsTheStoresToOtherBytesOfItsPage`.
