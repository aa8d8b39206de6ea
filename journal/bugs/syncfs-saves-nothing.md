# `syncfs` and `sync_file_range` save neither mapped stores nor buffered writes

**Found by** a review of the manual. **Fixed under `run`, and open otherwise.**

**Cause.** The kernel sends the mount no request for either call, and the dirty pages belong to the [backing inode](mmap-during-write-deadlocks.md), which is on another file system.

**Fix.** The preload library follows `syncfs` with an ioctl, for which the mount flushes each file that is open for writing, and reports their failures. It follows a waiting `sync_file_range` with `fdatasync`.

**Why the mount alone cannot.** `fuse_sync_fs` sends `FUSE_SYNCFS` only for virtiofs and, from Linux 6.18 on, for `fuseblk`. `sync_file_range` has no file system operation at all.
The flag `FUSE_HAS_SYNCFS` (bit 43 of `FUSE_INIT`) lets a privileged mount ask for the request. Linux 7.3 does not offer it, so a fix could not be tested. With it, the mount should drain every buffer and write every backing file back.

A second reading of Linux 6.12 found no other request that these calls wait for. The kernel of the tests offers FUSE 7.46, without bit 43.

| Option, not built | Why not |
|---|---|
| Keep an inode dirty, so that `syncfs` sends `FUSE_SETATTR` through `fuse_write_inode` | The kernel dirties a FUSE inode's times only with the write-back cache, which makes it ignore the mount's sizes. |
| Keep a page of a hidden file dirty | The mount learns of the call, but `fuse_sync_fs` returns before it waits for the reply. |
| Keep that page locked too | Each `sync` of the host would hang while the mount is paused, and no signal would end that. |

`sync_file_range` acts only on the pages of `file->f_mapping`, which is the front inode's. Its manual promises no durability on any file system.

**Test.** `SyncTest`. `tests/known_issues/syncfs_saves_no_mapped_stores.py` expects the failure without the library.
