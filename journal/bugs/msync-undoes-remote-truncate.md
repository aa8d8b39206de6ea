# An `msync` undid another host's truncate

**Found by** a model-run test that recorded the clients' calls. In about half of 200 races, the file had its old size again, with the stored bytes at its end.

**Cause.** A write-back was an ordinary write. If it took its version after the truncate had committed, but before the notice had lowered the inode, it raised the size.
A [mutex](store-during-truncate-extends-file.md) covered only the truncates of the same mount.

**Fix.** A write-back takes its versions first. If their `mark_version` shows a truncate that the mount does not know, it fences the homes and queries the size. It then writes only the bytes below the size
(`specs/page_life_cycle.pml`). That needs no new message, and replaces the mutex.

| Option | Why it was not built |
|---|---|
| Write no size mark | The bytes would reappear at the next extension (`NO_SIZE_MARK`). |
| Check the version in `Ready`, and start again after a truncate | It saves the round trip, but continuous truncates could starve the write-back. |

**Cost (counted).** One round trip for each write-back. The first one to each home after an open or a truncate takes up to three more, and aborts a truncate that has not committed, which then repeats.
Under a lock, each write-back takes them until the mount has made one without.

**The same kind.** After a failover, `msync` compared a page that a truncate had just cut with its hash, and gave `EIO` for "a failed write on a returned disk". The comparison now leaves out a page that ends with a zero after a truncate, which [does not cover every race](late-copy-leaves-mapping-outdated.md).

**Test.** `TruncateRaceTest.WriteBackOfPagesNeitherUndoesATruncateNorLeavesBytesPastIt` and `MappedFileTest.NoWriteBackUndoesAnotherMountsConcurrentTruncate`.
