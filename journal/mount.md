# The FUSE mount

## Problem

The mount must never show stale data or sizes, must keep thousands of calls waiting without a thread
each, and must let any of them be interrupted.

## Structure

| Option | Verdict |
|---|---|
| libfuse's thread pool with blocking client calls | Not built. A waiting call holds a thread, so one dead server can occupy the pool. |
| Reader threads that call the thread-safe client library | Not built. Locks, write-behind and appends would need mutexes and callbacks, and cancellation is asynchronous. |
| **Reader threads that pass each request to one of a few event loops, chosen by file id** | Chosen. A file's state has one thread, and an interrupt destroys a coroutine before the reply is sent. A shared file's transfers run on [other loops](shared-file-writes.md). |

Inode numbers are file ids, so there is no inode table. `open` makes no metadata call of its own: to
keep unlinked files alive, `unlink` always creates an orphan, which the mount releases at once unless
the file is open there. Registering every open in etcd would also protect other mounts' descriptors, at
one write for each of 4,000 ranks.

## Zero timeouts are not enough for fresh sizes

I assumed that with `attr_timeout = 0` every size comes from the servers. But `lseek(SEEK_END)` reads
the inode after its request, and the kernel discards a reply when any other reply for the inode was
applied meanwhile, even an older one. With four threads calling `fstat` and a writer on another mount,
**92 of 500** seeks returned a stale size.

| Option | Result |
|---|---|
| Serve `SEEK_END` with `fstat` in the preload library | 0 of 500, but nothing for stdio or the mount alone. Removed. |
| Hold back older replies while a newer request waits | Not built: a request that is still in the kernel's queue leaves a window. |
| `FUSE_NOTIFY_STORE` | Not built: it can only grow the size. |
| **When another size may be in flight, the mount calls `statx` on the caller's descriptor before it replies** | 0 of 1,000. Two more round trips, only after the size has changed. |

[The size in the kernel's inode](kernel-size.md) continues this.

The page cache is a second leak. `sendfile` returned the previous contents on a `direct_io` descriptor,
and the kernel's own `copy_file_range` takes the same path. The mount now serves `copy_file_range`, and the library `sendfile`;
`splice` and `mmap` are consistent as of `open`.

## Stale permissions

The same discarding hides a mode. With eight threads writing, nearly every lookup and getattr reply
overlaps a completed write, so the kernel checked `open` against the mode from before another mount's
`chmod`. `fchmod` and `fchown` refresh nothing at all, so a former owner could still call them.

| Option | Verdict |
|---|---|
| Drop `default_permissions` and check everything in the mount | Not built. Every path component would need the caller's groups from `/proc`. |
| Pause writes when a change is seen | Not built. The reply that carries the change would still be discarded. |
| **Repeat the check in the mount once a file's permissions have changed** | Chosen for refusals. For a wider mode, the next write refreshes the inode through its own descriptor. |

A directory has the same problem without any write. Another thread's older lookup reply makes the kernel discard the one with
the new mode, and the old mode then counts as fresh for 10 ms. A create after another mount's `chmod` was checked against
the old mode in 3 of 24 runs of the test. The mount now invalidates the inode before it answers the first lookup after such
a change, and never sends an older mode after a newer one. Then none of 180 runs failed.

## Fencing a lost lock

A write under a lock was cancelled by a timer at the lease's end, and the preload library polled every
50 ms. A process that was stopped in between could receive `Ready` first and send its data, under a
version that may be above the next holder's.

| Option | Verdict |
|---|---|
| Servers check a lock token | Not built. It needs durable state for each file on each server, and the data path takes no locks. |
| The lease's end as the write's deadline | Not built. A write can queue for longer than a lease, and would then never succeed. |
| **Check the lease after `Ready` and before the data** | Chosen. If the lock is still held then, the version was assigned before any later holder's. It needs no message. |

Without the check, the test that stops a writer past its lease stored the stale bytes in both of two runs with the
preload library. Through the mount alone it passed, because the timer happened to run first.

The test of this once read the stale bytes in CI. The fence was not at fault. `SIGSTOP` stops a process only when the
thread that receives it is scheduled, so the preload library's I/O thread could still answer READY, with the lock valid.
With the writer's main thread at nice 19, 4 of 48 runs failed, and in all 4 the bytes were stored while the lock was still held.
The test now waits until every thread has stopped: 0 of 150 such runs fail, and 4 of 4 without the fence. A first guess,
that the paused servers still answered, was wrong (0 of 1,600).

## Signals

The kernel sends an interrupt for any signal, including a profiler's timer, and programs do not expect
`EINTR` from a regular file. So the mount reads the caller's pending signals from `/proc` and gives up
only for those that mean termination.

The first version finished an interrupted `unlink` in the background, so as not to leak its orphan.
With the metadata service down, that could have removed a later file of the same name. It is now
cancelled, and a leaked orphan ends with the session.

## Metadata round trips

Nothing is cached, so the cost of a path is its serial reads in etcd. Three changes keep the answers
exact and remove some: the getattr that follows a lookup in the same system call reuses its result, so
does the one after a create, and a known name is verified by file id, which is one read instead of two.
The last two together took `ls -l` of 100 files from 4.3, 3.8, 3.7 and 4.5 s to 3.3, 2.7, 3.2 and 2.9 s
(alternating, on a very busy machine); `ls` exercises only the last. The first was not measured alone
with enough runs. A quiet machine still needs 10 ms for each file. Caching names would remove most of
that, and was rejected because a restart on another host must see a checkpoint's rename at once.

The name hints later moved into the metadata service. Two more changes remove calls: a lookup no longer
queries the size, which the getattr of `stat` or `open` does anyway, and `chmod` and `chown` send the
permission version that the mount already knows. Files of 4 KiB a second, in three alternating runs on a
busy machine:

| | `tar -x` | `ls -l` | `cat` | `rm -r` |
|---|---|---|---|---|
| Before | 22, 19, 22 | 41, 44, 51 | 33, 36, 34 | 52, 68, 64 |
| After | 21, 25, 24 | 59, 78, 69 | 34, 42, 41 | 93, 104, 82 |

Only the first change affects `ls` and `rm`. `tar` gained nothing measurable: each file is four serial
commits in etcd (create, times, owner, mode), which other mounts must see as each call returns.

## Creates in one directory

The kernel holds the directory's lock during a create, so 256 processes on one host create their files
one after another. On an overloaded machine that halved a checkpoint (491 against 1,114 MiB/s, one
run). On a quiet one the early ranks fill the disks meanwhile, and the mount reaches 98% of the C API
(86% in the worst of three runs). Creating through an ioctl from the preload library would avoid the
lock, but also the kernel's permission checks and read-only bind mounts, so it was not built. A [later design](parallel-creates.md) keeps them.

The creates cost the restart instead. They stagger the ranks in the log, so readers that start together are far apart
in it. B1 on the array profile, with a file for each process and 1 MiB calls, on a busy machine (one run each):

| Written through | Last `open` returns after | Read through | Read MiB/s |
|---|--:|---|--:|
| C API | 0.2 s | C API | 1,555 |
| C API | 0.1 s | Mount | 1,453 |
| Mount | 4.9 s | C API | 936 |
| Mount | 4.9 s | Mount | 590 |

Under the lock were a lookup and a create, which made three round trips to etcd, on an event loop that also moved data.
Each change was measured alone, in alternating runs:

| Change | Measure | Without | With | Verdict |
|---|---|---|---|---|
| **An event loop for lookups and creates only** | Last `open` of B1, s, busy | 2.8, 3.0 | 2.1, 1.9 | Kept |
| **The service starts a create or setattr from the records that it last saw**, and compares them in the commit | Serial creates a second, quiet | 219, 226, 257 | 269, 262, 270 | Kept |
| | `tar -x`, files a second, quiet | 50, 50, 54 | 62, 65, 68 | |
| Answer the permission check of the directory from a cache | Serial creates a second, quiet | 219, 226, 257 | 205, 222, 213 | Removed |
| | Last `open` of B1, s, busy | 1.3, 1.2, 2.0, 1.7 | 1.4, 0.9, 1.5, 1.9 | |
| 128 flows for each server and event loop instead of 16 | Read MiB/s, very busy | 466, 1,372, 1,436 | 1,047, 1,091, 1,418 | Removed |
| Reply to the create at once, and commit in the getattr that follows outside the lock | | | | Not built. It needs file ids in advance, and a repair relies on when they were reserved. |

The cache followed from the source of Linux 6.12, where each create drops the directory's attributes. Linux 7.3
made only 3,182 such requests for 2,560 creates, including those of the path walks.

On a quiet 32-core machine, MiB/s as write / read. "After" is the median of three alternating runs at commit 066feab, which
still had the cache, and also has the servers' new [read-ahead](read-prefetch.md). So the gain in reads is not that of the creates alone.

| | C API | Mount | Preload | Last `open` through the mount |
|---|---|---|---|--:|
| Before (one run) | 1,352 / 1,538 | 1,320 / 823 | 1,316 / 1,401 | 2.7 s |
| After | 1,363 / 1,527 | 1,343 / 1,480 | 1,344 / 1,449 | 1.3 s |

Writes had not regressed since version 0.1.0. The 51 to 65% of the C API that we had measured came from a load average of 80 to 170.

## A file whose size is lost

After the loss of two disks a size query can fail for good. `open` asks for the attributes with the same request as `stat`, so
such a file could be neither salvaged nor replaced with `O_TRUNC`. The mount now [reads the caller's system call](kernel-size.md#requests-that-carry-the-inodes-size), and
answers `open` with an inflated inode, so that no read ends early without an error. It does not do so for a query that is only slow,
because `FIONREAD` would then be wrong on a healthy file.

## IOR and PnetCDF's tests

Recorded in commit 382c40b, before release 0.1.0. Two suites were run once, on a local cluster of four servers with parity, through the mount alone
(OMPIO) and under `run` (ROMIO):

| Suite | Cases | Result |
|---|---|---|
| IOR 4.1.0+dev, 8 ranks, `-W -R -C -e` | Easy (`-F -t 1m -b 64m`) and hard (`-t 47008 -b 47008 -s 500`); POSIX and MPI-IO | No error in the 8 runs |
| PnetCDF 1.12.3 | `make check` and `make ptest` in `test/` | No failure: 91 passes and 1 expected failure; 79 parallel passes and 1 skip. `nc_test` passed for CDF-1, 2 and 5, run separately, since each takes over 10 minutes of tiny durable writes. |
