# When to commit, and how much

## Problem

The first writer was classic group commit: write whatever is queued when the disk is idle, overlap
batches of 1 MiB or more, and flush whenever something is written. With 64 processes and 1 MiB calls
on 8 array disks it reached 548 of 800 MiB/s. Each disk saw 70 commits a second, of about 1 MiB.

Timing single writes explained it. The kernel's cap is a quota for each 100 ms: 40 operations or
10 MiB pass at full speed, and then everything stalls until the next period. Cloud volumes meter in a
similar way. While the quota lasts the disk is so fast that no queue forms, so batches stay small,
and ten commits of 4 operations spend the quota.

## Options

| Option | Result |
|---|---|
| Other batch sizes (1.25 to 3.8 MiB), with and without overlap | 429 to 482 MiB/s on a busy machine, no trend: batches rarely reached the limit |
| Wait for a multiple of the mean commit time, while records keep arriving | 766 to 789 against 580 (busy machine). But it also waits on a disk that is simply slow. |
| Wait for a multiple of the mean *stall* of flushes | 606 against 572: it never engaged |
| **Wait for a multiple of the mean stall of whole commits** | chosen; see below |

The third option was a wrong guess. Three of a commit's four operations belong to the flush, so the
stall should have landed there. The likely cause is that Linux charges journal writes without delaying
them, so the next data write pays: measuring the whole commit fixed it.

A stall is the time beyond four times the median commit and beyond what the commit's size explains. A
commit waits up to 6 mean stalls (at most 25 ms), and starts as soon as arrivals pause for 1.5. The loop
limits itself, because waiting removes the stalls. A single writer gains nothing from waiting; after
four such commits only every 32nd waits.

## What pacing gains alone

8 disks of 100 MiB/s, 64 processes, no parity, quiet 32-core machine, three alternating runs, MiB/s.
`experiments/store/build-tunable` builds the executable, and `kWaitPercent=0` turns pacing off.

| Workload | Without | With | Target |
|---|---|---|---|
| Array, 1 MiB, file per process | 616, 613, 613 | 784, 806, 774 | 728 |
| Array, 47,008 B strided | 51, 55, 55 | 102, 104, 102 | 310 |
| The same on segments that were written before | | 174, 170, 173 | 310 |
| Flash, 47,008 B strided | 537, 646, 491 | 557, 623, 508 | 724 |
| The same on segments that were written before (one run, earlier commit) | | 756 | 724 |

With 256 processes on 16 array disks: 1,513, 1,576 and 1,554 without parity; 1,396, 1,390 and 1,390
with parity at 1 MiB; 1,389, 1,452 and 1,454 with parity at 16 MiB.

## Why strided writes miss

64 synchronous writers have 3 MB in flight. 72% of the calls touch two servers, and then need two
commits in sequence: the data, then the size mark. If all processes moved in lockstep and every call
took two commits, 400 IOPS would give 143 MiB/s on new segments (4 operations a commit) and 287 on used
ones (2). A trace shows about 2.4 commits for each round of calls. The target of 310 needs the size
mark to leave the critical path, or a disk with forced unit access, on which a commit could be one
operation.

On flash the limit is the latency of two commits, and their bytes: with the ext4 journal, each disk
wrote 310 MiB for 256 MiB of data on new segments, against 267 on used ones.

## Slow disks

On a disk that had dropped to 10 MiB/s, a size mark waited 1 to 2 s behind overlapping 2 MiB writes,
because each step of the flush queued behind them. A commit is now limited to 100 ms of the measured
rate (512 KiB to 8 MiB), writes overlap a flush only above 250 MiB/s, and marks, location records and
parity overtake queued data. These three changes were not measured separately.

## Order within a batch

Everything queued when a round starts is sorted by file and offset. With 16 MiB calls from 256
processes, a trace shows runs of about 9 units of one file.
