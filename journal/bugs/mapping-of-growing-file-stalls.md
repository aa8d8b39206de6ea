# The end of a growing file stalled for 30 s, or showed zeros

**Found by** an independent model-run test of the mount. A load took 30.1 s, and `sendfile` returned 100 zeros that the file never had (5 of 7).

**Cause.** A short page read waited until the inode was below a size that the file had passed meanwhile. Or the inode got
the newer size, and the kernel padded the older, shorter data.

**Fix.** The read waits for the exact size that the update sets, and is repeated if its data ends before the inode. The next growth waits
until the reading thread has run, and until the kernel has truncated the pages; without the latter, 3 of 5 runs had one bad copy. `filemap_splice_read` takes a cached page before it reads the size, so a thread that is preempted between the two, for
a whole extension, can still see padding. The mount gets no request in that case.

**Test.** `SizeTest.ASpliceOfAGrowingFileHasOnlyWrittenBytes`.
