# `syncfs` and `sync_file_range` save neither mapped stores nor buffered writes

**Found by** a review of the manual. **Open.**

**Cause.** The kernel sends the mount no request for either call, and the dirty pages belong to the [backing inode](mmap-during-write-deadlocks.md), which is on another file system.

**Why it is not fixed.** `fuse_sync_fs` sends `FUSE_SYNCFS` only for virtiofs and, from Linux 6.18 on, for `fuseblk`. `sync_file_range` has no file system operation at all.
The flag `FUSE_HAS_SYNCFS` (bit 43 of `FUSE_INIT`) lets a privileged mount ask for the request. Linux 7.3 does not offer it, so a fix could not be tested. With it, the mount should drain every buffer and write every backing file back.
Interposing the calls in the preload library would make programs behave differently under `run` (I23).
