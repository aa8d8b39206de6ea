# A store during a truncate extended the file again

**Found by** an independent model-run test of the [backing file](mmap-during-write-deadlocks.md), in 59 of 60 files.

**Cause.** The kernel suspends write-back only for the inode that it truncates.

**Fix.** During a truncate, a mutex orders it with the write-backs, and each of those ends at the size that it has queried.

**Cost.** Those write-backs run one at a time.

**Test.** `MappedFileTest.StoresDuringATruncateDoNotExtendTheFile`.
