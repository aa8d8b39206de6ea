# What the fixes after 0.5.0 cost

7fcd0282 against e4c85051, which has the first version of each fix: three alternating runs on an otherwise idle host with 32 cores, with all storage in memory.
Percentages are of 16 disks that the kernel caps at 100 MiB/s each. Each cell has the median and the range. Every workload verified its data.

| Workload | 0.5.0 | With the fixes |
|---|--:|--:|
| `pwrite` of 4 MiB, % | 90.0 (87.7 to 90.6) | 90.6 (90.1 to 90.7) |
| Its restart, % | 99.7 (99.7 to 99.9) | 99.8 (99.8 to 99.9) |
| Strided writes of 47,008 bytes, % | 53.1 (47.1 to 53.6) | 49.8 (49.6 to 52.9) |
| 128 ranks, writes of 128 KiB, % | 62.0 (59.8 to 62.1) | 61.2 (61.1 to 61.6) |
| One rank, writes of 64 MiB, % | 38.0 (37.1 to 38.3) | **35.6** (35.2 to 36.7) |
| libaio writes of 1 MiB, % | 85.0 (84.5 to 85.1) | 85.6 (83.2 to 86.8) |
| A lone write of 4 KiB, ms | 1.52 (1.38 to 1.58) | 1.40 (1.35 to 1.42) |
| Small files created a second | 651 (609 to 660) | 626 (613 to 635) |
| Small files read a second | 814 (759 to 890) | 796 (752 to 855) |
| `ls -l`, files a second | 487 (474 to 523) | **451** (445 to 452) |
| `rm -r`, files a second | 204 (196 to 218) | **190** (190 to 212) |
| Uncapped writes of 4 MiB, MiB/s | 4,205 (4,058 to 4,265) | 4,203 (3,744 to 4,210) |
| Uncapped reads, MiB/s | 6,018 (5,868 to 6,148) | 6,051 (5,505 to 6,277) |

The bold medians lie outside the range of 0.5.0, though the ranges of `rm -r` overlap. None was profiled. The likely cause for `ls -l` is the [check of the caller's system call](bugs/saved-state-outlives-its-call.md), which reads `/proc`.

Not measured: separate machines, where etcd's latency under load may reach the threshold of the [new limit on users' calls](slow-etcd.md).

## With the later fixes

7fcd0282 against 3b7ed8f1, which has the changes for speed and the [shared poll's fix](bugs/shared-poll-starts-threads.md), by the same method on Linux 6.18 with async I/O. Each cell has the three runs in order.
Other tenants took 430 to 710 s of CPU time from the last two runs of 0.5.0 and from the second of the new code, so only the first of 0.5.0 and the last of the new code are comparable without doubt.

| Workload | 0.5.0 | 3b7ed8f1 |
|---|--:|--:|
| `pwrite` of 4 MiB, % | 87.3, 90.3, 88.4 | 90.0, 89.8, 89.5 |
| Strided writes of 47,008 bytes, % | 54.4, 53.0, 23.4 | **42.1, 47.4, 49.8** |
| Their restart, % | 90.0, 90.0, 51.7 | 77.3, 88.0, 89.0 |
| 128 ranks, writes of 128 KiB, % | 61.4, 7.0, 23.5 | 47.0, 60.4, 60.4 |
| One rank, writes of 64 MiB, % | 37.0, 34.2, 33.2 | 36.2, 37.8, 40.8 |
| libaio writes of 1 MiB, % | 85.1, 54.1, 60.3 | 84.9, 84.0, 86.5 |
| A lone write of 4 KiB, ms | 1.58, 1.65, 1.81 | 1.56, 1.30, 1.25 |
| Small files created a second | 533, 246, 298 | 686, 674, 703 |
| Small files read a second | 569, 361, 427 | 1,547, 1,604, 1,697 |
| `ls -l`, files a second | 449, 383, 394 | 1,209, 1,239, 1,321 |
| `rm -r`, files a second | 196, 142, 160 | 213, 181, 232 |
| Uncapped writes of 4 MiB, MiB/s | 3,914, 2,949, 4,008 | 4,155, 1,734, 4,165 |
| Uncapped reads, MiB/s | 5,651, 4,048, 6,233 | 6,111, 3,068, 6,188 |

The same for bce46e49, on a quieter host. Other tenants took 43 s from the last run of the new code, and at most 8 s from the others.

| Workload | 0.5.0 | bce46e49 |
|---|--:|--:|
| `pwrite` of 4 MiB, % | 88.0, 89.0, 91.4 | 89.7, 90.4, 89.7 |
| Strided writes of 47,008 bytes, % | 57.2, 53.7, 57.0 | 54.1, 55.1, 45.0 |
| 128 ranks, writes of 128 KiB, % | 61.7, 61.1, 61.4 | 60.1, 61.0, 60.1 |
| One rank, writes of 64 MiB, % | 38.3, 38.3, 41.7 | 37.1, 41.1, 38.5 |
| libaio writes of 1 MiB, % | 85.4, 84.3, 84.1 | 82.5, 86.5, 85.2 |
| A lone write of 4 KiB, ms | 1.25, 1.43, 1.34 | 1.45, 1.16, 1.42 |
| Small files created a second | 621, 645, 626 | 618, 655, 517 |
| Small files read a second | 862, 826, 1,066 | 1,556, 1,650, 788 |
| `ls -l`, files a second | 570, 503, 531 | 1,061, 1,318, 684 |
| `rm -r`, files a second | 242, 215, 206 | 195, 233, 182 |

The median of strided writes is 5% and 11% below that of 0.5.0 in the two comparisons, which was not profiled. These workloads do not use write-behind, so they leave out the cost of the [write intents](bugs/killed-mount-loses-checkpoint.md).

The same for the last code, a3829981. Other tenants took 17 to 61 s from the runs of 0.5.0, and 6 to 21 s from the others.

| Workload | 0.5.0 | a3829981 |
|---|--:|--:|
| `pwrite` of 4 MiB, % | 87.4, 90.1, 88.3 | 90.9, 89.5, 89.6 |
| Strided writes of 47,008 bytes, % | 44.7, 48.7, 49.4 | 49.8, 54.7, 47.4 |
| 128 ranks, writes of 128 KiB, % | 57.5, 61.2, 61.6 | 60.9, 59.1, 60.8 |
| A lone write of 4 KiB, ms | 1.50, 1.42, 1.38 | 1.30, 1.20, 1.43 |
| Small files created a second | 534, 595, 599 | 651, 644, 650 |
| Small files read a second | 650, 870, 696 | 1,609, 1,551, 1,584 |
| `ls -l`, files a second | 501, 557, 507 | 1,067, 1,147, 1,118 |
| Uncapped writes of 4 MiB, MiB/s | 4,055, 4,562, 4,212 | 4,482, 4,281, 4,218 |
| Uncapped reads, MiB/s | 6,017, 6,435, 6,318 | 6,191, 5,863, 5,862 |

Uncapped reads are 7% slower. The loss of strided writes did not repeat. No workload here uses mappings, so the cost of their fixes is unknown.
