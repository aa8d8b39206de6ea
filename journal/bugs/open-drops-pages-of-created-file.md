# A second `open` of a new file lost a read into its mapping

**Found by** an independent model-run test of [backing files](mmap-during-write-deadlocks.md), which had introduced it.

**Cause.** The first `O_RDWR` open drops the mapped pages, of which the mount has no copies. A create did not count as that open, so the next one dropped pinned pages.

**Fix.** It counts.

**Test.** `MappedFileTest.AReadIntoAMappingSurvivesAnotherMapping`.
