# One engine for each host

It replaces the design of [preload-library.md](preload-library.md), except for how descriptors are identified.

## Problem

Each rank ran its own client engine inside the preload library. Independent checks found what that costs:

| Symptom | Cause |
|---|---|
| `write` in a signal handler deadlocked | `malloc` and mutexes in the call |
| A killed writer left NUL bytes in a shared log | The library reserved the range with `lseek` before it wrote |
| Programs did not exit, could not enter namespaces, or did not start with a sanitizer | Threads, and libstdc++ |
| 64 stalled `aio_write` calls blocked all others | A pool of 32 threads |
| Access survived `chmod 600` | A capability never expired |

It also meant 256,000 connections for 4,000 ranks, and no batching between ranks.

## How the bytes reach the mount

| Option | Verdict |
|---|---|
| The mount copies with `process_vm_readv` while the caller waits in an ioctl | Not built. It needs no shared memory and saves a copy. But a page fault in the caller blocks a thread of the mount, and after `umount -f` the mount could store into a caller that has returned. |
| A ring in shared memory, with futexes | Not built. It needs its own detection of death and its own credentials. |
| One System V segment for each user | Not built. A slot of a stopped process can never be reused, ranks can overwrite each other, and it fails across IPC namespaces. |
| **A sealed memfd for each call in progress, named in an ioctl on the file's descriptor** | Chosen. The kernel supplies the user, the access mode and the death of either side. To revoke a buffer, the mount only unmaps it. |

The mount opens the memfd through `/proc/PID/fd`, first with `O_PATH`, and checks its device, owner, seal and size.
Otherwise a user could make a root mount open a read-only file for writing, or raise SIGBUS in it.

## The copy

The first version copied with `process_vm_writev`, so that a bad address gives `EFAULT`. One thread, 128 MiB, busy machine,
three runs:

| Method | CPU s/GB |
|---|--:|
| `memcpy` | 0.10 to 0.14 |
| `process_vm_writev`, `process_vm_readv` | 0.29 to 0.34 |
| `MADV_POPULATE_READ` as a check, without the copy | 0.09 to 0.11 |
| **The kernel copies one byte of each page, then `memcpy`** | 0.11 to 0.15 |

## A process that dies between two ioctls

A large call and an aio request run while their process has no request pending, so I6 needs more than the
kernel's interrupt. A process cannot be reaped before the mount has answered the `FLUSH` of each descriptor. There the
mount cancels the transfers of threads whose descriptor table is gone, and a fence makes their pieces refuse later
versions. It reads `FDSize` in `/proc/PID/status`, because `/proc/PID/stat` takes a lock that `exec` can hold while it closes.

## The file offset

The kernel holds a lock on the offset for the whole of `write`. No library can take it.

| Option | Verdict |
|---|---|
| Reserve with `lseek`, then write | A killed writer leaves a gap before the next writer's data. |
| Write, then advance | Two writers get the same range, and acknowledged data is lost. |
| Stage the data, and make the real `write` only for its lock | Exact, but the kernel copies every byte once more, serially. |
| A `SEEK_DATA` request that performs the write | It holds the inode's exclusive lock. |
| **Reserve only if nobody else is known to have the offset; otherwise the kernel's `write`** | Chosen. |

"Nobody else" means that the process opened the file, has no child, and that one thread has used the offset. The first version missed
a descriptor that went over a socket or to an orphaned grandchild. The library now interposes `sendmsg`, and the mount notes a `FLUSH` from
another process, which the grandchild's parent sends when it exits. An ioctl before every `write` would double the cost of a buffered one, so the library asks
again only when `getrusage` shows a newly reaped child. Interposing `fork` and its relatives was rejected: it misses `vfork` and raw `clone`. If a raw
`sendmsg` or `pidfd_getfd` shares the offset, reserving still prevents overwrites.
The rule is coarse: a process with an unrelated child gets serial requests of 1 MiB from `write`, though not from `pwrite`.

## Fair shares

The first version divided a user's memory among the threads that *had* a buffer. In the unit test, four threads took all
of it for good, since the refused ones did not count. A refused thread now keeps its share for 3 s.

## One rank with large calls

One process, 16 servers in memory with parity, an idle 32-core virtual machine; `bench/measure-cpu`. Median call in ms,
range over three runs.

| Variant | 16 MiB write | 16 MiB read | 256 MiB write | 256 MiB read |
|---|--:|--:|--:|--:|
| C API | 7.0 to 9.7 | 4.9 to 5.5 | 73 to 84 | 51 to 65 |
| Pieces on all 8 event loops: 2 MiB | 15.7 to 17.3 | 7.5 to 8.7 | | |
| 4 MiB | 12.3 to 13.4 | 7.3 to 8.0 | 96 to 99 | 84 to 86 |
| 8 MiB | | | 88 to 90 | 82 |
| Writes 6, 5, 3, 2 MiB; reads 2, 3, 5, 6 MiB | 11.3 to 14.9 | 8.3 to 10.5 | | |
| 4 or 8 MiB, loops that spin for 2 ms (one run) | 13.6 | 7.2 | 92 | 84 |

The 256 MiB columns omit the third run, in which the host was oversubscribed and every variant was up to twice as slow.

Wrong guesses: that tapered pieces would hide the copy, and that sleeping loops were the cause. Splitting a call over
engines multiplies its flows (the servers' CPU time rose from 2.2 to 3.5 s/GB), and each piece waits for one thread's copy,
checksums and socket calls. [client-threads.md](client-threads.md) had already found this for the C API. So a lone large call now
runs on one engine with the C API's helper threads, and its pieces only overlap the library's copy.
With more than two transfers in progress the helpers stay off, and a call that fits its buffer is not divided.

The result, in three alternating runs against 0.2.0. MiB/s as median (worst):

| | 16 MiB write | 16 MiB read | 256 MiB write | 256 MiB read |
|---|--:|--:|--:|--:|
| 0.2.0, C API | 1,964 (1,916) | 3,504 (3,418) | 3,816 (3,393) | 5,338 (4,650) |
| 0.2.0, `run` | 1,994 (1,939) | 3,399 (3,169) | 3,850 (3,391) | 5,013 (4,844) |
| C API, which now copies too (I22) | 1,854 (1,643) | 3,070 (2,709) | 3,421 (3,244) | 3,944 (3,923) |
| `run` | 1,544 (1,425) | 1,736 (1,647) | 2,758 (2,749) | 2,962 (2,885) |
| Share of the C API | 83% | 57% | 81% | 75% |
| `run` with pieces of 4 and 8 MiB, instead of 8 and 16 | 1,397 (1,376) | 1,934 (1,878) | 2,836 (2,781) | 2,820 (2,721) |

That missed the target of 90%, and one rank was slower than under 0.2.0. [One rank's copies](one-rank-copies.md) continues from here.

Only the last piece of a write stores a size mark, after all others are durable. Otherwise a reader, or a killed writer, would see zeros.

## POSIX aio without threads

A request is a transfer that nobody waits for. `aio_error` reads a flag in the buffer, and sends an ioctl when it is set, or
every 250 ms to notice a dead mount. Leaving aio to glibc was rejected: it runs one request at a time for each descriptor.

## E3SM-IO's I case with OMPIO

16 ranks, history file h0 (126 MiB), 4 servers, busy machine, single runs:

| Setting | Result |
|---|---|
| Mount, OMPIO | 8 MiB after 25 s (under `strace`) |
| Mount, ROMIO | 5 s |
| Mount, OMPIO, `OMPI_MCA_fcoll_vulcan_async_io=2` | 13 s |
| `run`, OMPIO, before the two changes below | 10 MiB after 25 s |

`strace` shows the cause: 12,140 `pwrite` calls of 680 bytes on average, all from one thread, at 0.7 ms or more each. The land
mask leaves gaps between the runs of a variable. ROMIO reads, fills and writes whole buffers. OMPIO sieves only on its
synchronous path. Its collective writes take the asynchronous one, with an `aio_write` for each run, and glibc runs those one by one.
Each is a durable write. `run` now selects the synchronous path.

It also showed a fault of the library: OMPIO submits thousands of requests before it asks for one, so finished requests
held all 1,024 buffers. Each submission now collects one finished request.

IOR (8 ranks, `-W -R -C -e`) passed under `run` with POSIX calls of 47,008 bytes, 1 MiB and 16 MiB, and with independent and collective MPI-IO.

## Failure reports

The job's socket name is in `/proc/net/unix`, and a root mount sent a report to whichever job an environment named. A
check of the sender's user id cannot see that. The job's id now includes a secret that is not in the name. A socket filter
compares it, so that forged datagrams cannot fill the queue and displace a real report either.

Open MPI 5 ignores `orte_fork_agent`, but passes `PRTE_MCA_odls_base_exec_agent` to its remote daemons. With 5.0.11 and a rank
behind a remote shell, a failed write gave exit status 0 before, and gives 74 now.
