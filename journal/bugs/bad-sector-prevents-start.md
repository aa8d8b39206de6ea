# One unreadable sector prevented a start

**Found by** an independent model-run test of the storage servers.

**Symptom.** The server exited if a sector of one superblock copy, or of deleted data, was unreadable.

**Cause.** Recovery read both copies at once, and up to 256 KiB ahead of a header.

**Fix.** It repeats a failed read for the exact range, and then block by block. A block that fails eight times while the
superblock is readable counts as zeroed. An outage of the whole disk remains an error, and an unreadable superblock
never means an empty disk.

At first, such a block also counted as evidence of a loss. Another model-run test started a server while all of its log
but the superblock was offline, and it discarded its intact index. A start now fails instead wherever a skipped block would
cost the index or a batch that may be acknowledged.

**Cost.** None without errors.

**Test.** `BadBlockTest.NoSingleBlockPreventsAStartOrDamagesTwoRecords`, `BadBlockTest.AStartWhileTheEndOfTheLogIsOfflineDiscardsNothing`
