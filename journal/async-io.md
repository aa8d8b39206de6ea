# Concurrent libaio and io_uring calls

## Problem

Release 0.4.0 dropped `FUSE_ASYNC_DIO` after four losses. Each submission then waited for its call, so fio with 1 MiB at depth 32 wrote 5% of 16 disks' rate, and one call to a paused server held all others of its thread.
Only that flag helps: io_uring's workers run one inode's writes one at a time.

**Roofline.** 32 MiB in flight reach 80% of 1,600 MiB/s only if a write takes at most 25 ms. Parity leaves 88%, since 16 units need two groups. The event loops need 1.9 s for each GiB with `-O1`, so one is not enough.

## What the flag changes

From the source of Linux 6.1 and 6.12. A call's requests are queued at once. The thread waits for them, under the inode's lock, only if the call is a write past the inode's size.
Nothing in a request shows either case. It gets no interrupt, and one failed request fails the whole call.

## The four losses

| Loss | Fix with the flag |
|---|---|
| [Writes at offset -1 replace each other](bugs/io-uring-file-offset.md) | The [guard](io-uring-offsets.md) refuses them. A slot can now be reused before its request is read, so the mount saves the rings during the poll that precedes each call. |
| [An append overwrites a completed write](bugs/append-overwrites-asynchronous-write.md) | The mount raises the inode before each reply. Only a request that is known to hold the lock may inflate the inode or forget its earlier sizes. |
| [A failed write truncates the file](bugs/failed-asynchronous-write-truncates.md) | The kernel's truncate has a size that the mount has stored, so `ResolveTruncate` recognizes it. |
| [A killed job's write replaces its restart](bugs/io-uring-write-overwrites-restart.md) | After `Ready` and before the data, an io_uring write checks that its process still has descriptors. This is the fence for lost locks, with another condition; it has no model of its own. Exiting waits for libaio's calls. |

## Options

| Question | Option | Verdict |
|---|---|---|
| Which requests hold the lock? | Drain the writes before each truncate, seek and append | Not built. An append has its offset before the mount hears of it. |
| | Run a barrier, which passes only a request without the lock | Not built. An append does not wait if the inode grows between two lines of the kernel, so that is no proof of a positional write. |
| | **Read the thread's kernel stack** | Chosen. A write to an inflated inode without earlier sizes skips it, which is the usual case. An unknown request at such a size never replaces data. |
| The order of an append's requests | One reader thread | Not built. It would copy all data of the mount. |
| | **Wait until the thread has queued them all, and interrupt the idle readers** | Chosen (`DispatchBarrier`, `WriteSequence`). Without the order, both cases of `OverwritesSeeksAndTheAppendsOfTwoMountsKeepAllRecords` failed in three of three runs. |
| The end of a process | A pidfd | Not built. It reports the end only after the process has released its locks, and never while it waits for libaio. |
| | `/proc/PID/status` on the event loop | Not built. The read holds the address space. If it is the last holder, it waits for the process's libaio calls, which wait for that loop. |
| | **List `/proc/PID/fd`, and read the status on a thread of its own** | Chosen. With the periodic check alone, `AKilledProcessEndsWithoutItsWrite` failed in two of three runs. |
| The default | On everywhere | A kernel that advances every offset without the flag stops with it, so working programs would get `EIO`. |
| | **On where io_uring has those limits anyway** | Chosen. The flag is fixed at `FUSE_INIT`, so a temporary connection tests the kernel. |

## Measurements

MiB/s of 256 MiB on 16 disks of 100 MiB/s with parity, verified through a second mount. Three alternating runs, `-O1`, and a load of 70 to 170 on 32 cores, so only the ratios count.

| Calls | Write, off | Write, on | Read, off | Read, on |
|---|---|---|---|---|
| libaio, 1 MiB, depth 32 | 106, 87, 71 | 425, 696, 560 | 289, 250, 189 | 620, 1,041, 514 |
| io_uring, the same | 126, 87, 90 | 210, 253, 232 | 256, 207, 230 | 283, 333, 348 |
| 32 processes with `pwrite` and `pread` of 1 MiB | 731, 412, 466 | 388, 456, 594 | 889, 831, 694 | 660, 800, 788 |
| One `write` or `read` of 64 MiB with `O_DIRECT` | 465, 387, 423 | 435, 432, 381 | 803, 699, 618 | 615, 798, 751 |

- libaio equals 32 processes. No idle machine was available to compare it with the roofline.
- The flag does not apply to a synchronous call on a file with `FOPEN_DIRECT_IO`, so the last row gains nothing.
- io_uring waits for a poll before each call, which passes four threads. `/proc/PID/maps` was four fifths of the inspection's CPU time. Without it, the inspection fell from 53% to 19% of the mount's samples.
- `PathRotation` spreads one descriptor's requests. In a write of 1 GiB, five loops used 0.25 to 0.51 s each. The load hid its effect on the rate.

**The request path.** With 64 processes and writes of 128 KiB, the readers had 11% of the mount's samples, mostly for the copy, and raising the inflated size 5%. `sendmsg` to the servers had 30%. So FUSE is not the limit there, and nothing was changed.

## Cost

- The [limits](../docs/io-uring.md#concurrent-calls) of the mode: no short writes, and `EIO` where the mount would need the caller's thread.
- A truncate, `SEEK_END`, `fallocate` or copy interrupts each reader thread once. So does a write that may extend the inode, which also reads its thread's stack twice.
- glibc runs one descriptor's POSIX aio calls in one thread. Only a replacement of those functions could change that, and the preload library starts no thread.

## Tests

`tests/mount/async_io_test.cc`. With `STRIPEFLOW_TEST_ASYNC_IO=1`, any test of `mount_test` mounts with `--async-io`; the `WithAsyncIo` tests run a part of them that way.
In QEMU without KVM, the mode was on by default on Linux 6.12.124 and off on 6.1. Eleven tests passed with it on 6.12, and two on 6.1, where a libaio write at the file offset got `EIO` in a process with a ring.
