# A store during a truncate extended the file again

**Found by** an independent model-run test of the [backing file](mmap-during-write-deadlocks.md), in 59 of 60 files.

**Cause.** The kernel suspends write-back only for the inode that it truncates.

**Fix.** During a truncate, a mutex ordered it with the write-backs, which ran one at a time. Each write-back now [ends at the size](msync-undoes-remote-truncate.md), whichever host truncates.

**Test.** `MappedFileTest.StoresDuringATruncateDoNotExtendTheFile`.
