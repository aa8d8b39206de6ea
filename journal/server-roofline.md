# The server's roofline, and network threads

## Problem

One server should take 3.1 GB/s at 0.45 CPU s/GB from 64 processes with 1 MiB calls, and 1.56 GB/s
from 4,000 processes with 64 KiB calls. This entry has the roofline and the first designs, which
missed both targets. [network-threads.md](network-threads.md) has the design that replaced them.

All figures are from an otherwise idle 32-core AMD EPYC virtual machine, with the clients on
loopback and an uncapped disk. They are medians, with the range in parentheses.

## Roofline

fio writes 3.6 to 4.7 GB/s to the disk and reads 3.6 to 4.4 GB/s. `experiments/receive_roofline`
receives, checksums, writes directly and flushes, and does nothing else (6 runs):

| Workload | Engine | Disk | GB/s | Network CPU s/GB | System calls per unit |
|---|---|---|--:|--:|--:|
| 64 x 1 MiB | epoll | yes | 3.91 (3.50 to 4.16) | 0.25 | 1.2 |
| | io_uring | yes | 2.81 (2.40 to 3.03) | 0.34 | 0.02 |
| | epoll | no | 4.32 (3.82 to 4.44) | 0.23 | 1.2 |
| | io_uring | no | 3.32 (2.94 to 3.63) | 0.29 | 0.02 |
| 4,000 x 64 KiB | epoll | yes | 1.36 (1.20 to 1.40) | 0.74 | 4.2 |
| | epoll | no | 1.40 (1.25 to 1.40) | 0.71 | 4.1 |
| | io_uring | no | 1.28 (1.07 to 1.41) | 0.75 | 0.05 |
| | epoll, 2 threads | no | 2.42 (2.32 to 2.61) | 0.83 | 4.1 |
| | epoll, 4 threads | no | 4.36 (4.08 to 4.55) | 0.92 | 4.1 |

A one-unit flow is four messages and one copy. **One thread cannot reach 1.56 GB/s even with no
server logic.** We expected the copy to dominate. In the profile `send` takes 71% and the copy 12%:
on loopback the sender also runs the receiver's TCP input and wakes the client process, and that
wake-up alone is 43%. With a real network card the clients' hosts would pay that part.

## epoll against io_uring

io_uring removes nearly all system calls and is no faster, because the cost is inside TCP and not
at the system call boundary. For large calls it is 25% slower. The server uses epoll, which also
works where io_uring is disabled. Multishot receive with provided buffers was not tried.

## Fork-join helper threads

Sharding connections over several event loops scales best above, but the scheduler, the versions and
the store would then need locks, and the simulator could no longer run the production code. Instead
the loop forks and joins: when it is at least 85% busy, it gathers the socket calls of one iteration
and runs them on helper threads (`net/transfer_batcher.h`).

`experiments/server_tuning/measure.sh`, commit 9b6f608, 3 interleaved runs:

| Workload | Threads | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| 64 x 1 MiB | 1 | 1.84 (1.80 to 2.01) | 0.69 | 1.46 (1.44 to 1.60) | 0.92 |
| | 4 | 1.95 (1.87 to 2.02) | 0.75 | 1.54 (1.38 to 1.59) | 0.88 |
| 4,000 x 64 KiB | 1 | 0.69 (0.65 to 0.77) | 1.60 | 0.90 (0.77 to 0.93) | 1.60 |
| | 4 | 1.08 (1.04 to 1.09) | 1.98 | 1.18 (1.03 to 1.23) | 1.82 |
| | 8 | 0.88 (0.87 to 0.92) | 2.25 | 1.05 (1.02 to 1.10) | 1.92 |

Four threads gain 57% and 31% with 4,000 processes, for up to a quarter more CPU, and nothing clear
with 64. Eight lose. The default is half the cores, at most four. One process with 8 KiB calls sees
a median of 0.79 ms for a write and 0.27 ms for a read; the bare loop's write takes 0.45 ms.

## Later measurements

Commit 57e1e70, 3 interleaved runs, on another instance of the machine:

| Workload | Variant | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|---|--:|--:|--:|--:|
| 64 x 1 MiB | default | 1.71 (1.60 to 1.89) | 0.99 | 1.27 (1.18 to 1.38) | 1.04 |
| | mimalloc | 1.80 (1.79 to 1.90) | 0.86 | 1.37 (1.28 to 1.38) | 1.00 |
| | 256 KiB chunks | 2.03 (1.82 to 2.06) | 0.64 | 1.19 (1.17 to 1.36) | 1.10 |
| 4,000 x 64 KiB | default | 1.05 (1.02 to 1.10) | 2.12 | 1.04 (0.97 to 1.06) | 2.28 |
| | mimalloc | 1.11 (1.09 to 1.12) | 2.05 | 1.15 (1.05 to 1.28) | 2.20 |

- mimalloc, preloaded, gains 5 to 10%, mostly within the ranges. It was not adopted.
- This commit computes a chunk's checksum on the thread that receives it. That took 5% of the
  server's samples off the event loop, but its gain was not measured alone.
- The two tables were not run alternately, so their difference is not attributed.

## The cost of 16 KiB segments

The two tables above suggested a regression, so the commits were run alternately: 64 x 1 MiB, 4 GiB
for each phase, 3 runs. The variants change one option in `net/tcp_socket.cc`, for clients and server.

| Commit | Variant | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|---|--:|--:|--:|--:|
| 9b6f608 | default | 1.92 (1.91 to 2.02) | 0.73 | 1.45 (1.40 to 1.51) | 0.91 |
| fd9f057 | default | 1.91 (1.76 to 1.91) | 0.82 | 1.33 (1.22 to 1.54) | 0.99 |
| | no `TCP_MAXSEG` | 2.09 (1.88 to 2.12) | 0.73 | 1.44 (1.31 to 1.52) | 0.92 |
| | `TCP_NOTSENT_LOWAT` of 2 MiB | 1.84 (1.75 to 1.84) | 0.85 | 1.35 (1.19 to 1.42) | 0.99 |

- The drop in write throughput from 1.95 to 1.71 GB/s did not reproduce. CPU per GB written rose by 12%.
- Without `TCP_MAXSEG`, write CPU returns to the old figure, and writes were 6 to 11% faster in each
  round. The ranges of the reads overlap.
- The option stayed, until the [real cause](loopback-stalls.md) was found: without it about 1% of 16 MiB reads stall for over 100 ms on loopback, and the
  gain is far from closing the gap to the target. It does not limit a network with an MTU of 9,000
  bytes or less.
- A larger `TCP_NOTSENT_LOWAT` gains nothing.

## Where the rest goes

Samples of the write phase with 4,000 processes and four threads, on a busy machine:

| Part | Share |
|---|--:|
| Socket calls and wake-ups, on all four threads | 54% |
| Event loop: protocol and store logic, mostly cache misses on per-connection state | 13% |
| Event loop: `malloc`, `free` and `memcpy` | 6% |
| CRC32C | 4% |
| Index thread | 13% |
| Disk threads | 6% |

No single function is large. By these shares the serial part is about 25 µs for each flow, and the
helpers are idle during it, so fork-join cannot pass about 2.5 GB/s. The next steps would be sends
that overlap the loop's work, fewer allocations for each flow, and read checksums on the disk
threads.
