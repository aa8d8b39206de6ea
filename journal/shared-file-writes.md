# Shared files and large calls through the mount

## Problem

Without the preload library, three limits kept the mount far below the C API:

| Limit | Evidence |
|---|---|
| The kernel takes the inode's lock exclusively for a write that ends past its size, even with `FOPEN_PARALLEL_DIRECT_WRITES`. | Eight processes made 138 to 168 interleaved writes a second while extending, and 658 to 1,015 within the size. |
| One event loop served each file. | 32 readers of one file got 807 MiB/s, and 2,086 through the C API. |
| A call is split into serial requests of 1 MiB, and each write request waits until it is durable. | One process with 16 MiB calls wrote 292 MiB/s, and 1,318 through the C API. |

## Extending writes

I first rejected a false size in the inode, because `SEEK_END` and `mmap` read it. Once the mount could
[set that size and track it](kernel-size.md), each user of it could be handled:

| User | Handling |
|---|---|
| `stat` | It reports the reply, not the inode. The mount keeps the kernel from storing that reply. |
| `SEEK_END` | The mount refreshes the inode first, as it does for a file that has shrunk. |
| `splice`, `mmap` | Before it answers a read of the page cache that reaches the end, the mount restores the size and stops inflating. It cannot wait for the whole refresh, which needs the page that is being read. |
| `open` with `O_APPEND` | It gets `ESTALE` once, so the kernel repeats the lookup, which now carries the true size. |
| An append that `open` did not announce | Its offset is recognizable, so the data goes to the end. The file offset afterwards is wrong, and [later calls are translated](kernel-size.md#hiding-the-inflation). |

A writer that has queued for the exclusive lock keeps waiting for it. So the inode is inflated at the
second `open` for writing, not at the first contended write.

| Other option | Verdict |
|---|---|
| A kernel inode for each `open` | Open files would look deleted. |
| Inflate only if every descriptor is write-only | Simpler, but MPI-IO opens for reading too. |

## Event loops

From a file's second handle on, each handle's transfers run on the next loop in rotation. The file's own
loop still checks locks and buffered writes, and records the result. Appends, buffered writes and
writes under a lock stay there.

## Large calls

| Option | Verdict |
|---|---|
| Acknowledge all but a call's last request early | The mount cannot tell which is the last, and the call would report success for failed bytes. |
| Read the call's arguments from `/proc/PID/syscall` and transfer its whole buffer | Not built. It needs ptrace access, and an interrupted call would have written more than it reports. |
| **Larger requests** | Chosen. Linux 6.13 has a sysctl for the limit. libfuse 3.14 ignores it, so the mount answers `FUSE_INIT` itself. The mount does not change the sysctl, which applies to the whole host. |

## Results

16 memory-backed servers with parity, on a machine with a load average of 100 to 190 on 32 cores. MiB/s in
three alternating runs; all variants use the same servers.

| 32 processes, one file | Strided, 47,008 B: write | Read | Contiguous, 1 MiB: write | Read |
|---|---|---|---|---|
| Before | 71, 60, 64 | 304, 272, 360 | 543, 502, 437 | 977, 807, 741 |
| Only inflation | 129, 150, 130 | 389, 320, 330 | 698, 721, 872 | 843, 1,100, 1,175 |
| Only several loops | 72, 64, 61 | 605, 570, 470 | 735, 733, 711 | 2,276, 1,829, 2,112 |
| **Both** | 165, 109, 120 | 521, 343, 424 | 1,229, 1,107, 815 | 2,202, 2,020, 1,590 |
| C API | 260, 185, 262 | 585, 511, 780 | 1,785, 1,438, 1,723 | 2,086, 1,999, 2,392 |

| One process, 16 MiB calls | Write | Read |
|---|---|---|
| Requests of 1 MiB | 119, 139, 151 | 205, 239, 229 |
| Requests of 16 MiB | 457, 534, 529 | 965, 1,073, 996 |
| C API | 991, 1,390, 1,214 | 1,834, 2,465, 2,439 |

The remaining gap for one process is probably the kernel's copy, which does not overlap the transfer, and
the C API's helper threads; it was not profiled.

A first series with a fifth of the data showed smaller gains. Those runs took under a second, much of it
presumably in the 32 opens, which the kernel runs one at a time under the directory's lock.
