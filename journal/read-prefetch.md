# Restart reads from a log

## Problem

The log interleaves the ranks. With 1 MiB calls on 16 servers, each call leaves one 64 KiB unit on
each server, so a file's units are 16 MiB apart. Read one at a time, they use a quarter of an array
disk. On flash, every prefetched byte that nobody wants is lost bandwidth.

## What always runs

- Pending reads are served in log order, and neighbours merge into reads of up to 1 MiB. Readers that
  are behind go first, so all move through the log together. A read that has waited 500 ms gets every
  second operation.
- The cache keeps delivered data in an eighth of its slots, because a restart reads each byte once.
- An address names the range that is worth prefetching, which excludes headers and parity. Before
  that, restarts with parity on 8 servers read 676 MiB/s on flash and 677 on the array; afterwards 783
  and 744 (one run each, with the second policy below added as well).

## Prefetch policies

16 disks of 100 MiB/s, 8 GiB (four times the caches) written by 256 processes in 1 MiB calls, no
parity, quiet 32-core machine, MiB/s of 1,600:

| Policy | Array, 256 readers | Flash, 192 readers |
|---|---|---|
| Never prefetch | 1,277; later 1,335, 1,533, 1,441 | |
| Always extend to 512 KiB | 1,548 | 763 (it read 2.1 times the data) |
| Start on; when unused, compare rates for each busy second and keep bandwidth / IOPS | 1,317 | 1,591 |
| **Start off; try the other mode at growing intervals, and keep the one that delivers more** | 1,562, 1,565, 1,549 | 1,495, 1,506, 1,236 |

The third policy modelled the disk, and the model failed twice. A disk with unspent quota looks
infinitely fast for each busy second, so one sample could turn prefetching off for seconds. And on 64
virtual machines, a server that was short of CPU looked limited by operations, and read 10 to 25% more
than it delivered for the whole run. A variant with wall-clock rates fixed only the first.

The chosen policy measures the objective itself, in samples of 180 ms. Its trials cost a 5 s restart on
flash about 6%; they come after 0.4, 3 and 16 s, and then every 50 s. The run of 1,236 read 20% too much.
On the virtual machines, a trial without prefetching could run behind a backlog of large reads and
lose wrongly, which kept a few servers at a fifth of their disk. Wasteful prefetching now also ends
when it falls below the recent peak rate without it. The table predates that fix.

We tried starting a trial with a sample in which at most a quarter of the bytes are prefetched. That is enough
to show spare bandwidth. On flash with 192 readers it cut the excess bytes from 4% to 1 or 2% (8 disks,
3 GiB), and from 2% to 0.5% in `store_benchmark`. The busy machine showed no gain in rate: 734 to 779
MiB/s, against 764 to 773 before, in three alternating runs. The quiet machine then showed a loss, on
16 disks with 8 GiB: 1,197, 1,229 and 1,307 MiB/s with 5 to 10% excess bytes, against 1,455 and 1,422
with 7 and 1%. The two builds also differ by other commits, so the cause is not isolated. The
sample never showed a gain in rate, so it was removed; the rate was not measured again afterwards.

With parity on the array: 1,551, 1,551 and 1,556. With 16 MiB calls, a shared file and 192 readers:
1,543, 1,542 and 1,567.

## Another process count: first attempts

Array, one unit for each call and server, and readers that do not follow the writers: 192 readers
that each take a contiguous share of 256 files get 710 MiB/s (44%; the target is 85%), and 512 readers
get 1,217 (76%). Both are single runs with the third policy; the chosen one gave 41% for 192 readers on
8 disks of a busy machine. Only a quarter of the files is then wanted in each part of the log, and the
figure would fall further with more data.

No single-pass layout avoids this. A unit must be durable before the same file's next one is sent, so
one write operation holds at most one unit of each file. Four adjacent units of a file would need four
writes of 64 KiB, which moves the loss to the checkpoint. Rewriting the log by file while idle would work,
but doubles the bytes written, and was not built.

Merging pending reads across gaps, instead of prefetching, was tried in `store_benchmark` (one array disk,
448 MiB, a cache of a quarter of that, 192 readers; single runs):

| Policy | MiB/s | Bytes read for each delivered |
|---|--:|--:|
| Neither | 34 | 1.00 |
| Prefetch | 58, 61 | 1.19, 1.17 |
| Gaps up to 80, 144, 208, 272, 400 KiB | 52, 59, 60, 77, 60 | 1.07, 1.14, 1.68, 1.19, 1.70 |

No size wins reliably, so it was not adopted. If a random quarter of the units is needed and the cache
is too small to keep the rest, the best choice of gaps uses up both the operations and the bandwidth at
63% of the disk.

What does work is a longer run of each file: calls of 16 MiB (above), or a larger stripe. With
`--stripe-size 512KiB` the same 192 readers reached 99% (8 disks, busy machine).

## Another process count: gaps and read-ahead

**The bound.** 192 readers of 256 files form three groups, each at its own position in the log, and each needs a
quarter of the units there. The best reads use up the operations and the bandwidth together, at a mean of 256 KiB. If
the needed units are a random fraction of a region, and the cache cannot keep the rest, that gives:

| Fraction needed | 1/4 (192 readers) | 1/2 (384) | 3/4 |
|---|--:|--:|--:|
| Of the array's bandwidth, calculated | 63% | 83% | 100% |

Holding the leading groups back until the others reach them would raise the bound for 192 readers to 86%, but stops a
reader for up to half of a pass over the log. The target of 85% therefore needs either that or a cache of the
checkpoint's order of magnitude.

**Options.** `tests/unit/store/restart_model.cc` runs the real reader in virtual time, on disks with the kernel's
100 ms quota periods. It matched real disks only once its writers drifted apart (old policy 38% against 42%, gaps 55%
against 58%). Four array disks, 1 GiB each, cache 128 MiB, file per process, a fixed mean read size of 256 KiB; percent:

| Variant | 100 readers | 192 | 384 | Verdict |
|---|--:|--:|--:|---|
| Before | 32 | 38 | 50 | |
| Prefetch to 256 KiB | 37 | 51 | 66 | |
| Span the shortest gaps, up to that mean | 38 | 55 | 76 | Kept. A fixed gap size had failed because the right one follows the density. |
| Gaps, then prefetch with what is left | 42 | 59 | 75 | Random reads load three times their bytes. |
| Gaps, overdue after 2 s instead of 0.5 s | 38 | 48 | 81 | We expected the groups to merge. Calls take up to 3 s. |
| Gaps, circular elevator | 29 | 36 | 43 | The groups never merge, and 256 readers fall to 83. |
| **Gaps, and read-ahead of each sequential reader's next call** | 49 | 69 | 83 | Kept. On real disks 59 against 53 without it (192 readers, one run each). |
| The same, 2, 4 and 8 calls ahead | 50, 50, 49 | 70, 71, 70 | 84, 81, 78 | |

With B1's 512 MiB for each disk, a cache of 256 MiB gave 79% for 192 readers, with prefetch added. That gain
vanishes with a real checkpoint, so the default is unchanged. Reading through cached slots instead of stopping at them
gained at most 2 points, and was removed.

**Finding the mean size.** Hill climbing on the useful rate failed in the model (34% for 192 readers): the gain
appears a second after the change. The size is now the disk's highest byte rate over its highest operation rate, which
the prefetch trials already show. From single samples, real disks gave 187 to 512 KiB, because the kernel carries unspent
quota over; a rate must now last two samples. Gaps are spanned only while a sample without them used up the operations
and not the bandwidth, and each trial repeats that sample. A trial that is mostly unused and loads no more bytes is
repeated after 13 s instead of 2 s.

**Real disks.** Four array disks, 960 MiB each (7.5 times the cache), 256 writers, one unit for each call and server;
busy machine, one run each, percent of raw before and after (066feab):

| Readers | 100 | 192 | 256 | 384 |
|---|---|---|---|---|
| File per process | 32, 42 | 39, 58 | not run, 98 | 57, 78 |
| Shared file | 31, 43 | 41, 59 | 98, 99 | 51, 74 |

Zipf-distributed reads first fell from 52 to 45: the gaps' bytes filled the cache, which then evicted every delivered
slot. Delivered slots now keep their eighth. Three runs then gave 55, 55 and 56, against 52, 45 and 50.

B1 on a quiet machine (16 disks, 8 GiB, `none`), three alternating runs, MiB/s of 1,600:

| | Before (cd7c319) | After (066feab) |
|---|---|---|
| Array, 256 readers | 1,544, 1,543, 1,551 | 1,546, 1,545, 1,549 |
| Array, 192 readers | 717, 657, 629 | 1,078, 1,008, 972 |
| Flash, 192 readers | 1,533, 1,454, 1,507 | 1,536, 1,273, 1,404 |

**Flash.** In its bad runs nearly every disk read 10% too much. A trial's first sample loads up to 150 MiB/s on
unspent quota, which looked like a gain, so the trial went on; we infer that it then idled the other servers and gave them
unspent quota too. A first sample that is mostly unused must now load 1.7 times the recent peak. In the same change, a
partly idle disk no longer counts as limited by operations; a stricter form of that alone gave 79 to 96%, and cost the
array about 7 points by requiring two samples. On 12 disks of a busy machine, with 192 readers:

| Percent of raw | Before all changes | Now (eaf46aa) |
|---|---|---|
| Flash | 86, 87, 92, 94 | 98, 99, 99, 100 |
| Array | 42 | 58, 58, 59, 59, 62, 64 |

On the array, some servers of most runs still read 1.4 times their data, against 1.15 for the others. We suspect that
prefetching wins their first trial, before gaps have been tried.

Read-ahead stops when a server has more flows than half of its read buffers (512), because the cache would evict
the data before the reader's next turn. In the model, 1,500 readers of 2,000 files go from 32% to 58% by gaps alone.
