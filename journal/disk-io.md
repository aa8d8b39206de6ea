# Disk I/O: threads against io_uring

## Problem

The store must not block its event loop, and must start where io_uring is disabled. Threads cost a
wakeup for each operation and a stack each, on hosts that run up to 1,000 servers.

## Options

Both implement `Disk`; io_uring is `experiments/store/uring_disk.cc`. `store_benchmark` with 4,000
writers and 3 GiB of 64 KiB records, uncapped ext4, three alternating runs on a busy machine:

| | Threads | io_uring |
|---|---|---|
| Write, MiB/s | 906, 1,078, 1,351 | 1,173, 1,199, 942 |
| Write, CPU s/GB | 0.66, 0.71, 0.49 | 0.55, 0.51, 0.68 |
| Read, MiB/s | 1,039, 972, 1,271 | 966, 917, 938 |
| Read, CPU s/GB | 0.85, 0.87, 0.66 | 0.67, 0.73, 0.86 |

The ranges overlap, apart from a slightly lower read rate with io_uring. An operation carries up to
2.5 MiB, so a server issues few of them, and most of their cost is pinning pages. Threads do that off
the event loop; io_uring does it in the submitting call.

## CPU time around the operations

A profile of `store_benchmark` showed the read checksum as the event loop's largest function, pinning
of the read cache's small pages as 8% of a read's samples, and the index threads as 38%. Five changes
were applied together, and not measured apart:

- The disk thread computes the checksum of each full chunk that it has read.
- The read cache is allocated in huge pages.
- The queries of one job share a RocksDB iterator.
- A fragment beyond all others of a new file needs no lookup for a duplicate.
- A round is sorted as a list, without moving its records.

`store_benchmark DIRECTORY write read --jitter-us 0 --total-size 2GiB`, three alternating runs on a
busy machine, median (range). The figures include the benchmark's own coroutines, and the two builds
also differ by other commits of the same hour.

| Writers, units for each call | Phase | Before, MiB/s | After | Before, CPU s/GB | After |
|---|---|---|---|---|---|
| 64, 16 | Read | 1,275 (1,225 to 1,375) | 1,769 (1,745 to 1,801) | 0.67 | 0.57 |
| 4,000, 1 | Read | 1,277 (1,266 to 1,504) | 1,641 (1,590 to 1,795) | 0.89 | 0.70 |
| 64, 16 | Write | 1,418 (1,311 to 1,451) | 1,399 (1,396 to 1,460) | 0.40 | 0.39 |
| 4,000, 1 | Write | 1,285 (1,238 to 1,337) | 1,238 (1,207 to 1,431) | 0.69 | 0.66 |

Reads gain about 30%. The two changes to writes gained nothing measurable: that profile is flat.

## Decision

Threads, started only when all others are busy. One implementation then serves every kernel and
container, and io_uring showed no gain that would pay for a second.
