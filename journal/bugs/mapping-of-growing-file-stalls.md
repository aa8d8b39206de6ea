# The end of a growing file stalled for 30 s, or showed zeros

**Found by** an independent model-run test of the mount. A load took 30.1 s, and `sendfile` returned 100 zeros that the file never had (5 of 7).

**Cause.** A short page read waited until the inode was below a size that the file had passed meanwhile. Or the inode got
the newer size, and the kernel padded the older, shorter data.

**Fix.** The read waits for the exact size that the update sets, and is repeated if its data ends before the inode. The next growth waits
until the reading thread has run, and until the kernel has truncated the pages; without the latter, 3 of 5 runs had one bad copy. `filemap_splice_read` takes a cached page before it reads the size, so a thread that is preempted between the two, for
a whole extension, can still see padding. The mount gets no request in that case.

| Way to close that window | Why it fails, by the source of Linux 6.12 |
|---|---|
| Store the new bytes in the page before the size grows | `fuse_notify_store` raises the size before it copies, and the reader does not lock the page. |
| Drop the page first, as the mount does | `invalidate_inode_pages2_range` ignores the reader's reference, and the reader does not look the page up again. |
| Wait until the page has no reference | A pipe or socket keeps one for as long as its consumer likes, which would stop the writer. |

A descriptor with `O_DIRECT` is not affected, since `do_splice_read` then bypasses the page cache. Linux 6.12.124 does so for all of the mount's descriptors (`fuse_splice_read`).

**Test.** `SizeTest.ASpliceOfAGrowingFileHasOnlyWrittenBytes`. `splice_of_growing_file_has_padding.py` expects the padding after a preemption.
It has run only on a kernel with `preempt=none`, where it showed none.
