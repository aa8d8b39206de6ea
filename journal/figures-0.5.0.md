# What the changes of 0.5.0 gained, and the missed targets

The changes were built side by side on a saturated host, so their own entries have counts and ratios only. Two series on an otherwise idle host compared their sum
with 0.4.0. [Performance](../docs/performance.md#calls-and-names) has the method and the [last series](#the-last-series). No change was timed by itself on an idle host.

The first series ran on commit 154f9c5. These are its three alternating runs. In the second pair, the virtual CPUs waited 82 and 120 s for their host, against 5 to 19 s in the others.

| Figure | 0.4.0 | 154f9c5 |
|---|---|---|
| 4 MiB writes, % of raw | 85.5, 86.9, 86.3 | 91.4, 89.4, 89.3 |
| Strided writes | 28.0, 23.9, 24.9 | 52.8, 30.3, 48.4 |
| 128 KiB writes of 128 ranks | 37.2, 28.2, 33.0 | 61.6, 46.7, 61.0 |
| 64 MiB writes of one rank | 5.1, 4.9, 4.6 | 42.0, 37.9, 39.0 |
| libaio writes | 5.0, 5.4, 4.6 | 83.4, 85.1, 82.5 |
| A lone 4 KiB write, ms | 6.85, 6.26, 7.37 | 1.35, 1.56, 1.34 |
| Creates a second | 126, 125, 125 | 512, 427, 502 |
| `ls -l` | 111, 82, 83 | 598, 498, 552 |
| `rm -r` | 144, 125, 127 | 140, 125, 148 |
| Writes in memory, CPU s/GB | 7.77, 7.58, 7.79 | 6.89, 6.99, 6.70 |
| Reads in memory | 5.51, 5.80, 5.66 | 5.17, 5.52, 5.19 |

## The misses

| Target | What bounds it | Roofline, profile and attempts |
|---|---|---|
| Strided and 128 KiB writes, a lone write | Three flushes and five round trips in sequence. The simulator gives 49% for strided writes without any CPU time, and 59% with two flushes, so even that misses 70%. | [Commit records](commit-records.md#roofline-and-what-is-left) |
| One rank's large calls | The kernel's 63 further requests of a 64 MiB call follow the write. Both series had the default `fs.fuse.max_pages_limit`, not the package's. | [Staged writes](staged-writes.md) |
| Creates and `rm -r` | The directory's lock. An unlink still commits under it. | [Creates outside the directory's lock](parallel-creates.md) |
| `ls -l` and small reads | Four lookups for each listed file, and five size queries for each read one | [Listings](listings.md) |
| CPU time, and wide clusters | A flat profile with five messages for each unit. One flow for each server is not built. | [CPU time for each unit](cpu-per-unit.md), [the index's buffer](index-buffer.md) |

The writes of 128 KiB and the strided ones are about back at the figures of 0.3.0, now with the detection of every rollback by one write.

## After two parities and pools

Medians of the second and third series, which ran in different sandboxes. In two of the third's runs of 1f11e36, the virtual CPUs waited 150 and 454 s for their host.

| Figure | 0.4.0 | be17557 | 0.4.0 | 1f11e36 | Its three runs |
|---|--:|--:|--:|--:|---|
| 4 MiB writes, % of raw | 86 | 90 | 85 | 89 | 88.9, 90.4, 88.4 |
| Strided writes | 26 | 48 | 27 | 47 | 53.8, 46.7, 41.7 |
| 128 KiB writes of 128 ranks | 33 | 62 | 35 | 57 | 61.1, 56.6, 57.3 |
| Creates a second | 114 | 452 | 104 | 602 | 602, 365, 734 |
| `rm -r` | 123 | 131 | 134 | 214 | 221, 153, 214 |
| Writes in memory, CPU s/GB | 8.2 | 7.1 | 7.5 | 6.7 | 6.65, 6.94, 6.63 |
| Writes on 64 servers, MiB/s | 1,105 | 1,671 | 1,127 | 2,237 | 2,321, 2,237, 2,143 |
| On 256 | 823 | 1,767 | 826 | 1,405 | 1,405, 1,326, 1,439 |
| Its slowest open, s | 9.9 | 4.6 | 9.9 | 5.8 | 5.81, 6.14, 5.66 |

The writes on 256 servers fell by a fifth, also in the undisturbed run. That is the size from which [pools](placement-pools.md) apply, and the slowest open lasts about as long as the whole phase.
[Opens of many ranks](open-storms.md) has the diagnosis. The 128 KiB writes are lower only in the two disturbed runs, so a cost of the [commit delay](cpu-per-unit.md) is neither shown nor excluded.

## The main job, real programs and faults

Three further series on the idle host gave the other tables of [Performance](../docs/performance.md).

| Series | Commit | Compared with | Seconds that the virtual CPUs waited in each run of about 450 s |
|---|---|---|---|
| `main_job`, `scale_model`, `cold_restart` | 9a6b7d6 | 6ada131 | 332, 163, 17 |
| Real programs, rows without caps, `rebuild` | f520085 | 0.4.0 | 414, 8, 209 |
| `overload`, `failover`, 16 collective ranks, 512 servers | 85ac3c8 | | 31, 19, 10. The first run reached the series' timeout before it printed its results. |

| Finding | Evidence | State |
|---|---|---|
| The slow cold restarts of 0.4.0 (34 and 44% of raw in two of four runs) did not recur | Nine restarts of 4,000 readers gave 763 to 774 MiB/s of 814. | The cause was never found, so no change is credited. |
| 3,040 readers of 4,000 files on arrays get 64% | 525, 517 and 517 MiB/s. The servers' RSS rose from 125 to 206 MiB. | Missed. [The layout](restart-layout.md) has the roofline; an idle rewrite had no time to run. |
| `scale_model` failed once with `ENOSPC` | Server 33 reached its capacity of 574 MiB, where an even share is 520. That run began at 299 MiB/s on a disturbed host. | Not diagnosed; the logs were lost with the sandbox. [Handoffs](write-handoff.md) from servers that only seemed slow are the first suspect. |
| Strided writes are slower with `none` than with parity | 336, 677 and 590 MiB/s, against 461, 822 and 703, at 12 to 17 CPU s/GB against 9 to 12. | Not diagnosed. |
| An `open` can last for most of a phase of 16 MiB writes | Up to 4.5 s of 4.6; the baseline has up to 3.0 s. | Not diagnosed. The disks stay busy meanwhile. |
| 64 collective ranks get 43%, and write-behind adds little | On tmpfs, 997 MiB took 3.9 to 4.2 s with PnetCDF, and 1.0 s with 16 ranks. Adding the disks' 5.7 s predicts 50% and 74%; the runs without disturbance gave 50% and 74%. | So the exchange and the writes do not overlap, even with write-behind. Why not is open. |
| netCDF-4 gets half of PnetCDF's rate | `run --summary` shows 199 MiB written for a file of 100 MiB. The program leaves the library's fill values on. | The program's cost. It is kept, because it is the library's default. |
| `tar` and `nccopy` miss their targets with write-behind | 36 and 10.5 MiB/s; for `tar` that is 0.27 ms for each call. | The [lease for a sole writer](write-behind-for-real-programs.md) is not built. |
| One process under `run` is slower than in 0.3.0 | 1,890 / 2,787 MiB/s with 256 MiB calls, against [3,153 / 4,218](figures-0.3.0.md#against-earlier-commits) in another sandbox. The C API has 3,183 / 5,292, against 3,675 / 5,845. | The library [no longer overlaps its copy](exact-calls.md) with the transfer. No alternating run separates that from other costs. |
| One storage host writes 2.7 GB/s, not 8 | Its servers use 3.4 CPU s/GB, so 12 cores bound it at 3.5 GB/s. The target needs 1.5. | See [CPU time for each unit](cpu-per-unit.md). |
| A rebuild beside a checkpoint gets 17% of a disk, not 50% | 51 to 54 MiB in 12 s, while the job keeps 91%. Fifteen of 16 disks leave the job 94% at most, and rebuilding half a disk's rate reads several times that. | Missed. |

## The last series

[Calls and names](../docs/performance.md#calls-and-names) is from commit d88ecbf, in runs in which the virtual CPUs waited 23 to 64 s. No workload failed.

| Figure | 1f11e36, the [third series](#after-two-parities-and-pools) | d88ecbf: its three runs | 0.4.0: its three runs |
|---|--:|---|---|
| 4 MiB writes, % of raw | 89 | 90.6, 90.8, 88.9 | 83.1, 86.3, 86.0 |
| Strided writes | 47 | 52.4, 55.2, 52.8 | 26.5, 26.3, 25.3 |
| 128 KiB writes of 128 ranks | 57 | 61.2, 62.1, 61.5 | 35.3, 34.6, 34.7 |
| Creates a second | 602 | 654, 607, 592 | 135, 119, 116 |
| Small reads a second | 867 | 761, 1,009, 771 | 744, 712, 718 |
| `rm -r` | 214 | 202, 238, 201 | 210, 196, 196 |
| Writes on 64 servers, MiB/s | 2,237 | 2,211, 2,705, 2,869 | 1,131, 1,221, 1,217 |
| On 256 | 1,405 | 2,342, 2,393, 2,434 | 796, 884, 842 |
| Its slowest open, s | 5.8 | 3.19, 3.17, 3.24 | 10.3, 9.23, 9.68 |

The drop on 256 servers is gone, and the 128 KiB writes are back at the second series' figure. `rm -r` lies within the range of 0.4.0, and small reads barely above it:
the third series' larger ratios came from slower runs of 0.4.0.

IOR (commit 9a6b7d6) and mdtest (ed3d8d3) are not packaged for the idle host, so they ran on the saturated one. They found no wrong byte.
