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

## Decision

Threads, started only when all others are busy. One implementation then serves every kernel and
container, and io_uring showed no gain that would pay for a second.
