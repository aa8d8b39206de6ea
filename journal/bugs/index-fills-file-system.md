# Small writes made the index fill the file system for good

**Found by** an independent model-run test of the storage servers.

**Symptom.** With the log at 95% of its file system, 512-byte writes ended in `ENOSPC`, which outlasted the deletion of
all files.

**Cause.** The headroom assumed large records. Freeing a segment needs space for the index, and the log never returned
any.

**Fix.** Twice a second, the store compares the free space with what a flush and a full compaction need. It stops
counting the segments that are in the way, empties the last one and truncates the log. After deletions it compacts the
index and grows again. Holes in the middle of the file would need less copying, but not every file system can
distinguish them from unwritten space after a restart.

**Cost.** With small records, the capacity falls by up to 2.5 times the index. Another program that fills the file
system can now take free segments too.

**Test.** `SmallFileSystemTest.TheLogShrinksForAGrowingIndexAndGrowsAgainAfterDeletions`
