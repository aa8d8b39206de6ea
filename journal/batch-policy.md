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
| Wait for a multiple of the mean stall of whole commits | the first release; see below |
| Keep an interval between commits, just below the sustained rate | the second pacer; see [Even spacing](#even-spacing) |
| **Limit the estimated operations to the sustained rate** | chosen; see [Pacing operations](#pacing-operations) |

The third option was a wrong guess. Three of a commit's four operations belong to the flush, so the
stall should have landed there. The likely cause is that Linux charges journal writes without delaying
them, so the next data write pays: measuring the whole commit fixed it.

A stall is the time beyond four times the median commit and beyond what the commit's size explains. A
commit waits up to 6 mean stalls (at most 25 ms), and starts as soon as arrivals pause for 1.5. The loop
limits itself, because waiting removes the stalls. A single writer gains nothing from waiting; after
four such commits only every 32nd waits.

## What the first pacer gained alone

8 disks of 100 MiB/s, 64 processes, no parity, quiet 32-core machine, three alternating runs, MiB/s.
`experiments/store/build-tunable` builds an executable whose constants can be set, and
`kMaxInterval=0` now turns pacing off.

| Workload | Without | With | Target |
|---|---|---|---|
| Array, 1 MiB, file per process | 616, 613, 613 | 784, 806, 774 | 728 |
| Array, 47,008 B strided | 51, 55, 55 | 102, 104, 102 | 310 |
| The same on segments that were written before | | 174, 170, 173 | 310 |
| Flash, 47,008 B strided | 537, 646, 491 | 557, 623, 508 | 724 |
| The same on segments that were written before (one run, earlier commit) | | 756 | 724 |

With 256 processes on 16 array disks: 1,513, 1,576 and 1,554 without parity; 1,396, 1,390 and 1,390
with parity at 1 MiB; 1,389, 1,452 and 1,454 with parity at 16 MiB.

## Even spacing

The first pacer waited in proportion to the stalls, so it needed stalls to remain. With 47,008-byte
strided calls every process reaches a stalled disk within a few calls, so one stall stops them all.
The pacer now learns an interval: after two samples in a row that stalled, the time that a commit took
in them, plus 5%. Samples without a stall shorten it, faster and faster.

Single runs on the quiet machine: 8 array disks, 64 processes, 1 GiB, MiB/s. They predate the pause rule
below, and the client's omission of covered size marks. The first pacer reached 102.

| Variant | Array | Flash |
|---|--:|--:|
| Learned interval | 125 | 655 |
| Fixed interval of 11 ms; 14 ms | 115; 125 | |
| No wait; fixed interval of 1.5 ms; 2.2 ms | | 654; 587; 508 |
| Learned interval and 1, 2, 4 MiB of zeros | 186, 222, 225 | |

We expected about 230 from spacing alone. That estimate had too few waits for each call (1.3 intervals,
against 1.8 measured), and too few operations: the kernel counted 4.3 to 5.4 for each commit.

The interval alone lost with 1 MiB calls: 702 on the array, against 784. Where bandwidth is the limit it
grows until no stall is left, which leaves the disk idle. The first pacer's rule therefore came back: a
pause in the arrivals (30% of the interval, at most 4 ms) ends the wait. Four alternating runs on a busy
machine then gave 753 to 778, against 736 to 763 with the first pacer. Committing at 1.5 or 2.5 MiB
instead did not recover the loss.

## Zeros ahead of the log

A first write to space from `fallocate` also commits the file system's journal. Options:

| Option | Result |
|---|---|
| `O_DSYNC`, for forced unit access | The same operations as `fdatasync` ([log-store.md](log-store.md)): the loop devices have no FUA, and Linux does not use it for unwritten extents. |
| `FALLOC_FL_WRITE_ZEROES` | `EOPNOTSUPP` on every disk that we have. Not built. |
| Write segments in idle time | Not built: a budget that suits a start covers a short benchmark, not a checkpoint. |
| **Add 2 MiB of zeros to a batch, where operations are scarce** | Chosen. It needs no further job and no format change, and ends once the log reuses segments. |

The zeros double the bytes, so they start only when small commits are paced at 5 ms or more, and two
samples in a row wrote under 14 MiB for each busy second. They end when the interval or the busy time of
a commit exceeds the interval without them. The first version had no condition on the rate: 64 disks of
25 MiB/s then tried zeros, and wrote 1.07 to 1.10 bytes for each user byte instead of 1.04 to 1.06. With
one sample and 16 MiB/s, up to a third of the servers of a busy machine still did. A disk that has
dropped below 1 MiB/s writes none, because its location records waited for seconds behind them.

Quiet machine, three alternating runs, MiB/s. Both builds omit covered size marks, which accounts for
most of the step from 102 and 557. They also differ by other commits of the same half hour.

| Workload | First pacer | Spacing and zeros | Target |
|---|---|---|---|
| Array, 47,008 B strided | 146, 157, 156 | 191, 202, 234 | 310 |
| Flash, 47,008 B strided | 702, 684, 686 | 682, 691, 705 | 724 |
| The same with parity | | 369, 369, 358 | 362 |
| Array, 1 MiB | 797, 766, 774 | 782, 780, 782 | 728 |

The array's runs wrote 1.45, 1.56 and 1.77 bytes for each user byte, so some servers never wrote zeros:
the condition on the rate is now too strict for this workload.

## Roofline of strided writes

What the block device sees on ext4, from the `block_bio_queue` and `block_split` tracepoints:

| Cause | Operations | Bytes beyond the data |
|---|---|---|
| A commit to space that was written before | 2: write, flush | header and padding, about 3 KiB |
| A first write, while the inode holds all extents | 4: write, 3 journal blocks | 12 KiB more |
| The same with an extent tree, from the second segment on | 5 | 16 KiB more |
| The same in the first segment, if each superblock copy has its own extent | about 7 | about 23 KiB more |
| Each further 512 KiB of scattered pages, or 1,280 KiB of contiguous ones | 1 | |
| The superblock | 20 a second | 80 KiB a second |

72% of the 47,008-byte calls touch two servers, but only 16% write a size mark in a second commit: the other marks
are covered. We had blamed the mark for the miss, and that was wrong. In a queueing model with 143 commits a second
and no byte limit, 64 writers reach 437 MiB/s with covered marks and 481 without any mark. So the protocol stays.

| Profile | Limit | MiB/s |
|---|---|--:|
| Array without zeros | 77 commits a second, in that model | 265 |
| Array with zeros | every byte is written twice | 400 |
| Flash | 19 KiB for each commit of about 200 KiB | 730 |

## Pacing operations

A trace of each commit showed why the second pacer reached only 202 MiB/s on the array:

- Some servers learned 21 ms instead of 10, because commits in the first segment took 7 operations. The interval
  then needed seconds to decay.
- Some servers never wrote zeros. The slowest server sets the pace: one without zeros costs about 15%.
- On a busy host, scheduling jitter counted as stalls, and servers on tmpfs waited 2 ms before a commit.

The pacer now estimates each commit's operations, and learns the time for one operation between two stalls. That
value stays valid when the zeros start. Operations that run ahead of it are a debt, and a commit starts when the
waiting times of its records add up to three times the debt. In the queueing model that rule gives 17% larger commits
than even spacing at the same rate.

`tests/unit/store/striped_writer_test.cc` runs the real log writers against a model of the kernel's cap, in virtual time.
It is more optimistic than real disks: the second pacer reaches 301 there (worst seed 255). Medians of 5 or 9 seeds, MiB/s;
each row changes one value of the design at that time.

| Change | Array, strided | Array, 1 MiB |
|---|---|---|
| Up to 4 MiB of zeros instead of 2 | 303 to 315 | unchanged |
| A margin of 2% instead of 5% (10% gave 302) | 315 to 321 | 799 to 793 |
| A pause of 6 ms in the arrivals ends the wait (5 ms was kept) | 324 to 339 | 793 to 812 |
| Packed data is copied to a huge page, so it is split less | 332 to 357 | unchanged |

| Failed attempt | Result on real array disks (busy machine) |
|---|---|
| Steer the interval towards 8% of stall time, so that the whole quota is used | 171 MiB/s. Eight servers stall at different times, and each stall stops all writers. |
| Start zeros only at a low or a rising byte rate | A server that stalls after the others has large commits by then, and never starts: 266 and 283 on the quiet machine. Three stalled samples of small commits now suffice. |
| No pause rule | 1 MiB calls gave 678 to 756 against 764 to 777. |

Quiet machine, 8 disks, 64 processes, images in memory, MiB/s:

| Workload | Second pacer (earlier runs) | Pacing operations | Target |
|---|---|---|--:|
| Array, strided | 191, 202, 234 | 331, 322, 314 | 310 |
| The same without the huge page | | 306, 327, 316 | |
| Flash, strided | 682, 691, 705 | 686, 698, 692 | 724 |
| The same with parity | 369, 369, 358 | 374 | 362 |

A last series alternated both pacers on the array: 200, 185 and 206 against 267, 311 and 316. **The median meets the
target, and the worst run does not.** In that series flash gave 666 with strided calls, and 761, 767 and 796 with 1 MiB.

Costs, on a busy machine: a checkpoint with parity and 1 MiB calls (8 array disks, 128 processes) went from 660, 660 and 663
to 658, 659 and 658. Strided calls on flash of 25 MiB/s try zeros in vain, which costs 4% in the model.

The huge page is within the noise with 64 processes. With 256 processes on a busy machine it gave 396, 354 and 401 against
346, 353 and 368. Writing both superblock copies at first, so that they share an extent, was not measured alone.

**Flash still misses by 4%.** Pacing cut each disk's bytes from about 151 to 145 MiB for 128 MiB of data, but the waits
cost as much. Fixed times of 0.3, 0.4 and 0.5 ms for an operation gave 705, 693 and 646, so no pacing reaches the target.
The run takes 1.5 s, and its first 200 ms write less than half of their quota. Touching the buffer pool in advance
did not change that (671 to 690). The servers are idle for 15 to 45 ms at a time while the clients make their first eight calls,
which open the connections. The cause of those gaps is unknown; without them the run would be about 7% shorter.

## One disk job for a small commit

A commit of one write passed through the event loop between its write and its flush. The disk thread now does both.
On the quiet machine, one client with 16 MiB calls on tmpfs went from 2,026, 2,138 and 2,139 MiB/s to 2,278, 2,162 and
2,225, and strided writes on flash from 687 and 691 to 701 and 692.

## Disk bytes for each user byte

With 4 MiB calls on 64 servers, data and parity take 1.031. The rest is a header block for each batch,
and the superblock. Three runs on the quiet machine gave 1.038, 1.037 and 1.037. A busy machine, whose
clients lack CPU, makes smaller batches, and gave 1.043 to 1.062. Packing the header into the data's blocks would
need a copy of every chunk, and a longer wait on a disk that is not the limit would only add latency.

## Slow disks

On a disk that had dropped to 10 MiB/s, a size mark waited 1 to 2 s behind overlapping 2 MiB writes,
because each step of the flush queued behind them. A commit is now limited to 100 ms of the measured
rate (512 KiB to 8 MiB), writes overlap a flush only above 250 MiB/s, and marks, location records and
parity overtake queued data. These three changes were not measured separately.

## Order within a batch

Everything queued when a round starts is sorted by file and offset. With 16 MiB calls from 256
processes, a trace shows runs of about 9 units of one file.

## Checkpoints on 50 MiB/s flash

Healthy B7 writes of 612 to 720 MiB/s, against an earlier 731, suggested that the pacer had a cost there. Three alternating runs of 8 GiB
show only noise: 600, 680 and 687 on 3fb354d, and 680, 719 and 648 on 48b9bad.
