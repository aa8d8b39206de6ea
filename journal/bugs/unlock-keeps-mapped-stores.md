# An unlock did not publish mapped stores

**Found by** a model-run test of unmodified programs. SQLite in WAL mode lost 9 or 10 of 20 commits that two mounts made in turn, and a mapped counter under a lock reached 10 instead of 20.

**Cause.** An unlock and a downgrade waited for buffered writes only. Each host kept its own index of the log.

**Fix.** They write the file's mapped stores back, and wait until other hosts' mappings show them, as the unlock of a `close` did.
The first fix dropped a failure of that write-back, as a second test found on full disks. Both calls now return it.

**Cost (counted).** An `fdatasync` of the backing file for each unlock or downgrade, if the host has mapped the file for writing.

**Test.** `MappedFileTest.AnUnlockOrDowngradePublishesStores` and `UnprotectedMappingTest.AnUnlockOrDowngradeReportsAFailedWriteBack`.
