# `SEEK_END` returned an old or an inflated size

**Found by** an independent model-run test of the mount. It returned the size from before another host's truncate (15 of 30), and about 2^63 across PID namespaces (106 of 11,065).

**Cause.** A size query kept the old size if any write ended meanwhile. And the mount inflated the inode again without knowing that `lseek` had read it.

**Fix.** A query keeps only the ends of those writes. After `lseek`, the inflation waits for the next holder of the inode's lock.

**Test.** `SizeTest.SeekEndFollowsAnotherMountsTruncateDuringOverwrites`.
