# Appends by their offset, and the kernel's caches

## Problem

An independent check of release 0.2.0 found three wrong answers, which the manual had listed as caveats:

| Fault | Cause |
|---|---|
| `RWF_APPEND` overwrote another mount's record, also on a root mount | The mount [read the caller's system call](kernel-size.md#requests-that-carry-the-inodes-size) and guessed when it could not. Only the first request of a large asynchronous call was checked. |
| libaio, io_uring, `copy_file_range`, `sendfile` and `mmap` returned short or old data until the next `stat` or `open` | The kernel answers them without a request. |
| An idle open file's change time moved up to 10 s after its last write | Publishing the time of the write was itself a change. |

Every write also paid for a read of `/proc/PID/syscall`.

## Where the mount has no say

From Debian's sources of Linux 6.1.197 and 6.12.124:

| Call | Source | Effect |
|---|---|---|
| `RWF_APPEND` | `generic_write_checks` in `fs/read_write.c`; `fuse_write_flags` in `fs/fuse/file.c` | The offset becomes the inode's size, and the request has only the descriptor's flags. The inode's lock is held exclusively until the call ends. |
| libaio, io_uring | `fuse_direct_IO`: `if ((iov_iter_rw(iter) == READ) && (offset >= i_size)) return 0;` | No request at or past the inode's size. |
| `copy_file_range` | `generic_copy_file_checks` in `fs/read_write.c`: "Shorten the copy to EOF" | The same, before FUSE is called. |
| `mmap` | `fuse_file_mmap` installs `filemap_fault` | A cached page needs no request. |
| `splice`, `sendfile` | `fuse_splice_read` | These two kernels bypass the page cache for `FOPEN_DIRECT_IO`. Linux 7.3 returned old data, so it does not. |

## Appends

| Option | Verdict |
|---|---|
| Fail a write at the inode's size if the file is longer | Not built. Each write of a sequential writer is at that size, so each would need the append lock and a size query. |
| A lease on the end of the file | Not built. It costs a commit in etcd for each file of a checkpoint, and the library's writers would have to honour it. |
| **Inflate the inode whenever the file is open for writing** | Chosen. Only an append has an inflated offset, so an ordinary write needs no check. It also ends the exclusive lock of a file's first extending write, behind which 5 of 5 other ranks had waited for a paused server. |

I had rejected this in the previous round, because `SEEK_END` and `ftruncate` deflate the inode. Three parts close that gap:

1. **A setattr reply may carry any size**, and the kernel never discards it. So `ftruncate` keeps the inode inflated.
2. **A barrier.** After `SEEK_END`, a thread of the mount calls `fchownat(-1, -1)` on the file. Its setattr request proves that the
   inode's lock is held, so that the seek has read the size and no append is under way. The reply inflates the inode again.
   `FUSE_NOTIFY_INVAL_ENTRY` also takes an inode's lock, but it is meant for directories, and a later kernel may check the type first.
3. **A filter for the time in between.** A request may belong to an append if it starts at or above the lowest size that the
   inode has had since the last barrier, and overlaps nothing that this kernel has written since. A set of exact offsets would be
   narrower, but the requests of an asynchronous call reach the mount's reader threads in any order. For such a request the mount reads
   `/proc`. If that does not decide, it writes under the append lock, and only into a hole.

The earlier check for a hole read the range and accepted zeros, so it could overwrite a record of zeros. It now asks the index.

The requests of a large asynchronous append must also be applied in order. My first version let a request start a call if its offset
was within the known size. Under load, 8 of 12 runs of the test stored the pieces out of order, because another mount's record had raised
that size. No rule on offsets is exact. The mount now signals its reader threads, waits until each has passed on the request that it holds, and
serves the lowest offset first.

The mount used to reach a file through the caller's `/proc/PID/fd`, which a mount in another PID namespace lacks. With every
writer inflated, each `SEEK_END` would have failed there. It now looks the file up by id, in a directory that only its own threads can see.
Keeping a descriptor for each open file was the alternative, but an unmount right after `close` would get `EBUSY`.

The price is the file offset after an append that `open` did not announce: `SEEK_CUR` shows the inflation. In 0.2.0 that happened only on shared files.
So the inflation stays, although the preload library no longer needs it. [The file offset after an append](append-offsets.md) removed that price.

## Reads

| Option | Verdict |
|---|---|
| Inflate every open file | Not built. It makes asynchronous reads exact, but overlayfs and the loop device read the inode's size too, and the page cache would still be stale. |
| Drop the pages and query the size on a timer | Not built. 4,000 files on 64 servers are a million requests a second, and executables would be read again and again. |
| Servers notify the mounts | Not built. It needs state for each mount and file, and a timer anyway for a lost notification. |
| **Ask each server every 200 ms how long each open file has been unchanged** | Chosen. One request for each server and event loop, answered from memory. Only a changed file costs a size query. |

The answer is a duration and not a counter, so the first poll needs no earlier one, and a server that has restarted or forgotten a
file just reports a short time. A file that this mount is writing is inflated and left out, so a checkpoint sends no polls.
If the size query takes over 500 ms, the inode is inflated, so that a partitioned mount's reads wait instead of ending early.

## Times

The metadata service and the mount now apply the time of a write with one function, which sets the change time to that of the write.
A contended update used the current time, to satisfy all other writers at once. It now uses the latest time that any of them has sent.
Another mount still saw the times jump after 10 s, so the mount publishes them when writes pause, at most four times in a burst and then
every 10 s. Taking the time from the storage servers was rejected: with clocks a few milliseconds apart it would undo `cp -p`.
