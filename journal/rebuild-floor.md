# The rate of a rebuild beside a job

## The problem

On 64 machines, a rebuild ran at 2 to 3% of one disk's rate during a checkpoint. The acting owner kept one copy in flight for every six servers, and each copy waited for a commit of
a saturated disk. The rate therefore followed the latency, and not the bandwidth. A client that wrote a few bytes caused the same limit. The target is 50% of one disk's rate, while the job keeps 90%.

## The roofline

A rebuilt byte costs `w` reads and one write. If repairs get a share `s` of the bytes of `n` survivors, the rebuild runs at `s n / (w + 1)` times a disk's rate. Where reads and writes share one
limit, the job loses `s`, and the lost disk's part too. With `w = 32`:

| Survivors | Rate with `s` = 7% | `s` that 50% needs |
|--:|--:|--:|
| 63 | 13% | 26% |
| 252 | 53% | 6.5% |
| 504 | 107% | 3.3% |

That is the sum over the disks that are rebuilt at once. So on such disks the target needs about 240 survivors for each lost disk. Where reads have a limit of their own, they cost a checkpoint only CPU time and network traffic.

## The design

Each delegate compares the bytes of all repairs on its disk with the total, over about half a second, and tells the acting owner whether to add or remove copies in flight. This needs no estimate of the disk's
rate or of the groups' width, and concurrent rebuilds divide one share. The earlier number of copies remains as the minimum, and so does the number that empties the queue within 30 s. There is no limit while clients wait for the disk for less than an eighth of the time.

## Measurements

20 servers on loop devices with separate caps of 25 MiB/s, 80 ranks with 4 MiB calls, a build with `-O1`, and a load average of 70 to 300 on 32 cores. The job's rate is relative to a checkpoint before the loss, so
it includes the 5% of the lost disk. Each figure is one run.

| Share | Rebuild, of one disk's rate | The job keeps |
|---|---|---|
| The earlier limit, which is about 9% here | 11%, 11% | 95%, 92% |
| 7%, the default | 11% | 93% |
| 33% | 44%, 40% | 92%, 92% |
| 40% | 56% | 91% |
| No limit | 66%, 79% | 90%, 88% |

**The default of 7% gains nothing on this cluster, and misses the target.** It lifts only clusters in which the earlier limit was below that share, such as the 64 machines with about 1.5%. That was not measured again.

In the simulator, 12 servers with disks of 4 MiB/s for both directions together. One client writes a row of units and then pauses for 0.2 s, which is 4% of the disks' rate:

| Clients may wait for this share of the time | Repairs' reads, of the disks' rate | That client keeps |
|---|--:|--:|
| The earlier limit | 28% | 89% |
| 10% | 39% | 74% |
| **12.5%** | 62% | 44% |
| 25% | 69% | 44% |

With 10%, a client that writes 1,200 bytes every 50 ms still halved the rate of the rebuild. So a light job with synchronous calls now pays with latency for a shorter time without protection.

## What failed

We tried to detect separate limits, and then to raise the share to a third by itself. Reads that do not queue behind writes occupy the disk for about their share of the bytes.

| The share rises while the reads' share of the time is below | Capped loop devices | Simulated disks with one limit |
|---|---|---|
| 7% | No gain | Not run |
| 1.25 times their share of the bytes | No gain | A job at half of the disks' rate keeps 71% |
| Twice that share | 42% of a disk's rate | A job at two thirds keeps 65% |

No threshold separates the two kinds of disk, so the share is the option `--rebuild-percent`. The acting owner could instead measure the job's own rate with and without copies. That was not built.
