# Restart reads from a log

## Problem

The log interleaves the ranks. With 1 MiB calls on 16 servers, each call leaves one 64 KiB unit on
each server, so a file's units are 16 MiB apart. Read one at a time, they use a quarter of an array
disk. On flash, every prefetched byte that nobody wants is lost bandwidth.

## What always runs

- Pending reads are served in log order, and neighbours merge into reads of up to 1 MiB. Readers that
  are behind go first, so all move through the log together. A read that has waited 500 ms gets every
  second operation.
- The cache evicts delivered data before prefetched data, and keeps delivered data in at most an
  eighth of its slots, because a restart reads each byte once.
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

## The case that misses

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
