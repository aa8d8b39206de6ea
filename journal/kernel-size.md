# The size in the kernel's inode

## Problem

The history checker found `fstat` returning a size from before another mount's acknowledged write, 5
times in about 4,000 queries, always during a truncate on the same mount. The mount's reply was correct.
The first fix made the reply wait for truncates in progress. That left a window: the kernel begins a
truncate before the mount hears of it, possibly after the reply was sent.

## What the kernel does

I had assumed that `stat` returns the inode's size whenever the reply is discarded. In the sources that I
could read (`fs/fuse/{dir,inode,file,dev}.c` of Linux 6.12, and a later `dir.c`) it never does: `stat`
always returns the reply. So the rule of Linux 7.3 came from a small FUSE server with scripted delays.
The inode's size was 100:

| In progress during `fstat` | Reply | Result |
|---|---|---|
| `ftruncate` or `fallocate` to 150 | 120, 150 or 200 | **100** |
| The same | 50 | 50 |
| `ftruncate` to 150, after `FUSE_NOTIFY_STORE` raised the inode to 180 | 120; 200 | 120; **180** |
| `ftruncate` to 10 or 100, `fallocate` to 50 | 200 | 200 |
| An extending `write`, asynchronous write or `copy_file_range` | 200 | 200 |
| Nothing, but any of these completed after the request was sent | 200 or 50 | The reply |

So during an extending resize, `stat` returns the smaller of the reply and the inode's size. The sources
show who else uses the inode's size:

| Call | Uses it | Asks the mount first |
|---|---|---|
| `read`, `write` | No | |
| `O_APPEND` | For the file offset only; the mount chooses where the data goes | No |
| `lseek(SEEK_END)` | Yes | Yes, but the reply is discarded if the inode changed meanwhile |
| `mmap`, `splice`, `copy_file_range`, asynchronous `O_DIRECT` reads | As the end of the file | No |

The last row hid a second defect. A write that completes also discards pending replies, so on a mount
with a busy writer, `fstat` returned the right size and `copy_file_range` then ended before it.

## Options

| Option | Result |
|---|---|
| Delay the reply until truncates finish | Cannot see a truncate that begins later, and makes `stat` wait for a paused server. Removed. |
| A nested `statx` before the reply | Its reply is discarded in the same cases, and `stat` by path has no descriptor to use. Kept only for `SEEK_END` on a file that may have shrunk. |
| Always give the inode a huge size | Breaks the offset after an append, and costs every `SEEK_END` a refresh. It is [used for shared files](shared-file-writes.md) only. |
| **Raise the inode's size with `FUSE_NOTIFY_STORE` before the reply** | Chosen. It is synchronous and never discarded. The smaller of the two sizes is then always one that the file had during the call. |

A store of zero bytes does not extend the inode, and a store of one byte overwrites a mapped page. The
kernel extends before it copies, so the mount sends one byte at a null pointer and expects `EFAULT`.

Three things could lower the inode again before the caller reads it:

| Late reply | Remedy |
|---|---|
| An older getattr or lookup | `FUSE_NOTIFY_INVAL_INODE` first, which makes the kernel discard it. |
| A setattr, which is never discarded | Wait until its thread has slept or used user time. |
| Any reply that is sent later | It carries the result of the query that began last. |

The mount keeps bounds on the inode's size, so an unchanged file costs nothing after its first `stat`.
A store locks the file's last page, so it runs on a worker thread. If the mount is killed while that page
is being read for a mapping, the worker waits until `umount -f`.

## Test of `stat`

`tests/mount/size_test.cc` keeps the `fstat` thread off its CPU with a real-time thread, which then starts
the resize. Before the fix, 5 of its 6 rounds returned the previous size.

## Requests that carry the inode's size

This section describes release 0.2.0. [Appends by their offset](appends-and-kernel-caches.md) replaced its choices.

Two requests destroyed another mount's acknowledged data. Both are in `fs/fuse/file.c` of Linux 6.12.124:

| Request | Source |
|---|---|
| A write with `RWF_APPEND` has the inode's size as its offset, and no flag. | `fuse_write_flags` copies only the descriptor's flags and the two for synchronous I/O. |
| After an asynchronous write past the inode's size has failed, the kernel truncates the file to that size. | `fuse_direct_IO` calls `fuse_do_truncate`. The request equals that of `ftruncate`. |

The second was unknown. It appeared when a new test made such a write fail on an inflated inode, and the file grew
to 8 EB. `ENOSPC`, a timeout or a bad buffer address was enough; the last sends no write request at all.
I had assumed that only `O_DIRECT` makes requests asynchronous, as in that source. Linux 7.3 took the path without it.

| Option | Verdict |
|---|---|
| Inflate every inode that is open for writing | Not built. `SEEK_END` and `ftruncate` deflate it, so the next append is ambiguous again, and the truncate remains. |
| Fail each write at the inode's size if the file is longer | Not built. Ranks on two hosts do that in every shared file. |
| **Read the caller's system call from `/proc/PID/syscall`** | Chosen. For `io_submit` the mount also reads the control blocks. |
| **For io_uring, fail only if the range holds data** | Chosen, since a consumed submission cannot be read. The check runs under the append lock. The inode is then inflated, so later writes need none. |
| Inflate at `open` if the caller is unreadable | Written and removed. It is for Yama, which the test machine does not run. |

A truncate from inside `io_submit` or io_uring is refused, and the kernel ignores the error. Without ptrace access, the
mount refuses a thread's first truncate after a failed write, if its process has a ring mapped. That misses
the bad address.

The cost is about 10 us for each write. Median latency in three alternating runs on a busy machine, 4 servers:

| Writes | Before, us | After, us |
|---|---|---|
| 8 KiB with write-behind | 28, 28, 29 | 38, 80, 38 |
| 8 KiB, durable | 1,016, 1,081, 950 | 950, 1,245, 1,049 |
| 47,008 B strided, 32 processes | 18,350, 16,253, 16,777 | 18,874, 15,204, 14,156 |

The tests found a third defect. The requests of a large asynchronous append arrive concurrently, and were appended
in the order in which the reader threads delivered them. Each now waits for the offsets before its own.

## Hiding the inflation

`FIONREAD` subtracts the file offset from the inode's size in `fs/ioctl.c`, without a request. But its result is an
`int`. The inflated size is now the file's size plus a constant whose low 32 bits are zero, so the answer is right.
The price is one `FUSE_NOTIFY_STORE` for each group of extending writes, which the last row above includes.
The mount can then also subtract the constant wherever it comes back: in a lock relative to `SEEK_END`, which had
locked a range that conflicted with nothing, and in the file offset after an append.

`AT_STATX_DONT_SYNC` returns the inode's fields (`fuse_update_get_attr`), and `SEEK_CUR` the file offset, so both
still show the constant. Without inflation, a write would wait behind one to a paused server, against promise 5.
