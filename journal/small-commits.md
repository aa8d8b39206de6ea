# What a small commit costs

## Problem

Strided writes of 47,008 bytes cost 1.31 to 1.38 disk bytes for each byte on 64 machines, and up to 1.8 on one host. Writes of 128 KiB cost 1.56 to 1.65, of which data and parity are 1.5.

All figures below are from a 32-core host with a load average of 20 to 370. The counts are firm, but only the rates of runs that saturate their disks.

## Where the bytes go

8 ext4 disks of 100 MiB/s, 128 ranks, 1,000 MiB, one run each; from the servers' counters, `/sys/block/*/stat` and `/proc/fs/jbd2`.

| For each user byte | Strided, new space | Strided, reused | 128 KiB, reused |
|---|--:|--:|--:|
| Data | 1.000 | 1.000 | 1.000 |
| Parity and descriptors | 0.433 | 0.440 | 0.504 |
| Padding, commit records and the superblock | 0.052 | 0.065 | 0.051 |
| The file system's journal, the index and the witness files | 0.339 | 0.018 | 0.010 |
| Commits; those of the journal | 21,568; 21,559 | 26,105; 1,129 | 13,134; 540 |
| Writes and flushes for each commit | 3.1 and 2.0 | 2.1 and 1.0 | 2.1 and 1.1 |

- The last row of bytes follows the journal's commits, at 16.5 KiB each. So the index and the witness files are below 0.002 in a run this short.
- Both ext4 (`ext4_dio_write_end_io`) and XFS (`xfs_iomap_write_unwritten`) convert an unwritten extent when the write ends, and `fdatasync` must then commit that.
- With the ext4 disk inside a file of another ext4, as on the machines, a commit costs 56 KiB on new space and 8 KiB on reused space. I call that *nested*.
- Parity is the largest part, and [the client's batches](small-writes.md) decide it. All the rest is a cost for each commit, so the roofline is fewer commits.

## Spacing commits while the disk stalls

A disk with a quota is fast until the quota is spent, so no queue forms and the commits stay small. The old rule allowed one operation for each 32 KiB of the quota, which assumes 4 KiB of overhead.
The store cannot see the real overhead. So the interval between small commits now follows the stalls: each sample adds 15 ms times the stalled fraction less 0.15, up to 8 ms. It replaces the old rule.

The log writers in virtual time, with three commits for each call; percent of raw. *Paused* servers lose 12% of their time on average, in pieces of 15 ms, as under a busy hypervisor.
The rows are single runs, and differ by up to a point through the other changes below.

| Rule | 1,000 ranks, 16 disks: 40 KiB for each flush | 10 KiB | Paused | 128 KiB calls | 256 ranks, short round trips |
|---|--:|--:|--:|--:|--:|
| None | 51.3 | 62.9 | 52.7 | 58.7 | 70.6 |
| 32 KiB for each operation (old) | 65.6 | 72.5 | 51.9 | 60.4 | 70.4 |
| 128 KiB for each operation | 62.5 | 71.3 | | 61.8 | 67.9 |
| A fixed 4 ms after any stall | 69.1 | 74.5 | | 60.9 | 63.0 |
| A fixed 15 ms after any stall | 73.7 | 76.0 | | 61.6 | 24.9 |
| Steer to 10% of stalls, up to 15 ms | 73.2 | 75.8 | 52.2 | 61.8 | 70.7 |
| **Steer to 15%, up to 8 ms** | 72.3 | 76.3 | 51.1 | 61.6 | 70.8 |
| Steer to 30%, up to 15 ms | 71.1 | 73.2 | 52.7 | 61.5 | 70.6 |

A pause looks like a stall, and a wait gains no bytes then, so I took the lower limit. Steering to 20% lost 3 MiB/s against the limit of `SmallCallsOnFlashWriteNoZeros`.

8 nested disks of 50 MiB/s, 500 ranks, 1,400 MiB, three alternating runs with only this change:

| Workload | | Percent of raw | Device bytes | Commits | Server CPU s/GB |
|---|---|---|---|---|---|
| Strided, new space | Before | 60.9, 58.0, 62.3 | 1.61, 1.71, 1.58 | 6,817, 8,137, 6,292 | 5.3, 5.6, 5.1 |
| | After | 64.8, 62.1, 63.1 | 1.52, 1.55, 1.56 | 4,803, 5,136, 5,360 | 4.7, 4.7, 4.5 |
| Strided, reused | Before | 65.5, 67.6, 65.5 | 1.51, 1.46, 1.50 | 11,519, 12,778, 12,170 | 5.9, 6.0, 5.6 |
| | After | 68.9, 67.8, 67.9 | 1.41, 1.45, 1.43 | 5,914, 6,383, 7,005 | 4.4, 4.2, 4.5 |
| 128 KiB (ceiling 66.5) | Before | 62.8, 63.5, 63.5 | 1.58, 1.56, 1.56 | 6,262, 4,719, 4,976 | 5.2, 4.8, 4.9 |
| | After | 63.4, 63.6, 63.6 | 1.55, 1.56, 1.55 | 2,186, 2,615, 2,422 | 4.5, 4.7, 4.9 |

A part of the strided gain is less parity (1.35 against 1.39 on reused space), probably because more writes are acknowledged together.

On 16 plain disks of 100 MiB/s with 256 ranks, the host was too busy to saturate them: strided writes on reused space gave 30 to 41% before and 29 to 37% with an earlier version, which shows nothing.
With all three changes, 8 arrays of 400 IOPS and 64 ranks went from 114, 121, 113 to 125, 120, 124 MiB/s with strided calls, and from 675, 670, 670 to 662, 673, 669 with 4 MiB.

## Zeros ahead of tiny commits

Zeros cost a commit its own size again, and save it the journal. So they also save bytes below 12 KiB, where the store now adds 128 KiB of them to a first write.
A threshold of 16 KiB misfired in the model with 16 strided ranks, whose store bytes rose from 1.4 to 1.7.

| One rank, 1,024 writes of 4 KiB on 8 new disks | Median, ms | Device bytes | Commits of the journal |
|---|---|---|---|
| Before | 3.03, 2.97, 2.67 | 28.4, 28.4, 27.2 | 5,147, 5,151, 5,147 |
| Zeros | 2.38, 2.38, 1.93 | 15.5, 15.5, 15.4 | 267, 265, 269 |
| Zeros and one wake-up | 2.21, 2.11, 2.09 | 15.5, 15.5, 15.5 | 275, 270, 268 |

The server's own count of written bytes doubles in that case. XFS gets the same rule without a measurement.

| Not built, for larger commits on new space | Reason |
|---|---|
| Zeros | A strided commit has 70 KiB, and its journal 16. |
| A small, reused area for the latest commits | Their data would be written twice too. |
| `FALLOC_FL_WRITE_ZEROES` | No disk here supports it (`write_zeroes_unmap_max_hw_bytes` is 0), so it cannot be tested. |
| Zeros in idle time | A bounded amount covers a benchmark, but not a checkpoint. The whole capacity would defeat the log's lazy growth. |

## One wake-up for a small commit

The disk thread reported the end of the write and then that of the flush. Up to 256 KiB it now reports both together, and the scheduler counts them as one request.

| 8 servers in memory, 16 strided ranks, both versions at once | Context switches | Server CPU s/GB |
|---|---|---|
| Before | 177,164, 175,652, 181,086 | 12.6, 13.0, 12.5 |
| After | 151,834, 152,470, 158,073 | 12.3, 12.8, 12.4 |

I had expected 8% of the CPU time, and got 1 to 3%. The metric of the flushes' time now includes such writes.

## The minute after a checkpoint

The reconciler was the cause: see [the bug](bugs/record-lengths-cause-passes.md). 300 ranks write five records of 1 MB each to 64 servers in memory, and one process then reads for 36 s.
With both versions at once, the servers took 82, 94 and 101 s of CPU time before, and 38, 39 and 40 s after, the writes included.

I also suspected that a pass under load repeats itself every 30 s, since it is followed by a new examination. I built a fix, but its test passed without it: the coordinator answers from the finished pass.

## What is left

- **Parity** adds 0.32 to 0.44 bytes for each strided byte on 8 servers. On reused nested disks, all else is now 0.08.
- **New space** still costs 0.20 on nested disks, and 0.40 on 16 plain ones that are not saturated. Spacing would add latency there, and the ranks wait for that.
- **CPU time** is flat. In a strided profile, context switches take 22% of the server's samples, the sockets 15%, the disk's system calls 14%, and the index 10%. The largest avoidable part is the lookup of each new group's id, at 3%.
- **Strided reads** took 1.04 disk bytes for each byte on 8 plain disks. Fragments are packed, so a read rounds each to blocks, which would be 1.15 without the cache. The machines' 1.08 lies between the two. I changed nothing there.
- **Probes** block a disk for 1,024 reads. A saturated run of small writes had none, but runs on the overloaded host had up to one for each server.
