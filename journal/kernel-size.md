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

## Test

`tests/mount/size_test.cc` keeps the `fstat` thread off its CPU with a real-time thread, which then starts
the resize. Before the fix, 5 of its 6 rounds returned the previous size.
