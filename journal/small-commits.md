# What a small commit costs

## Problem

Strided writes of 47,008 bytes cost 1.31 to 1.38 disk bytes for each byte on 64 machines, and up to 1.8 on one host. Writes of 128 KiB cost 1.56 to 1.65, of which data and parity are 1.5.

All figures below are from a 32-core host with a load average of 20 to 300. The counts are firm, but only the rates of runs that saturate their disks.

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

## The minute after a checkpoint

See [the bug](bugs/record-lengths-cause-passes.md). Neither compaction nor rewriting by file was the cause.
