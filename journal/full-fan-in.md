# 64 servers and 4,000 processes on separate machines

The machines are those of [docs/scale.md](../docs/scale.md). Raw is 6,400 MiB/s. Unless noted, each
figure is one run, in MiB/s, and every byte was verified.

## Problem

On 8 servers and 500 processes the checkpoint was near its ceiling (plateau 685 of 700). At full
fan-in the first checkpoint wrote 5,455, but its restart read 2,521. Nothing on one host had shown
this: it needs servers of unequal CPU, and enough of them that a rare mistake always hits one.

The per-server counters showed the mechanism that governs everything below. Every call touches every
server, so all 4,000 calls queue at whichever server is marginally slowest (3,900 flows there, 1,200 at
the median, at rates only 11% apart). The job runs at the pace of the worst of 64, and a queue's
length says nothing about whether a server is sick.

## Steps

| Commit | Change | Write | Restart | What the counters showed |
|---|---|--:|--:|---|
| a673dcc | First run, 125 GiB | 5,455 | 2,521 | 3.7% handed off and 2.5% reconstructed with no slow server; one disk read 3.2 times what it delivered |
| a673dcc | `--avoid-stragglers=false`, 94 GiB | 5,624 | 5,120 | prefetching wasted 10% on a few servers |
| f8f15da | Detection by rate, prefetch off by default; 312 GiB | 5,803 | 3,600 | one server read 125 from its disk and delivered 19 to 26 |
| 57e1e70 + | Wasteful prefetching ends below the peak rate without it; 156 GiB | 5,396 | 3,225 | no server stuck any more; six reported a rate of 11 to 39 while delivering 60 to 80, and stayed bypassed |
| same | `--avoid-stragglers=false` | | 5,793 | the prefetch fix alone: 5,120 to 5,793 (sizes differ) |
| 384b593 + | Probes spaced by the home's queue delay | | 4,382 | 1.3% reconstructed; this variant broke 13 handoff tests and was dropped |
| 384b593 + | A rate of 20 to 45% needs a long confirmation | 5,915 | 3,299 | no handoff, almost no reconstruction, yet 34 s calls |
| 2b3c2f6 + | Probe only when the rate is very low or the wait has doubled | | 3,823 | the same; 5,770 with avoidance off, run second |
| d52c632 | The same code, after a short warm-up job; 312 GiB, six runs | 5,844 to 6,002 | 5,941 to 6,120 | |

## A wrong guess: the last two steps chased the network

The runs with avoidance always came first, after an idle minute, and the control always came second.
The machines' tunnels delay the first packets between two hosts by up to seconds after 30 s of silence.
Those runs began at 2,100 to 2,500 for five seconds and had connection retries, whatever the code.
I blamed probes for it. Once the job followed other traffic, the same binary reached the target.
The order should have been alternated from the start.

So the gain of the probe change by itself is unknown, and it has a cost. On 16 servers with 7 s phases,
a slow disk gave 88% (write) and 90% (restart) of healthy in single runs before 0d2ceb8 and d52c632, and
71% and 69% after them, because detection takes 3 s instead of 1 s. The probes have since been removed:
[the slow server now detects itself](straggler-detection.md). The long confirmation of a moderately
low rate remains.

The cold runs also show a real weakness. When connections time out during the first seconds, a few
processes wait up to 38 s and finish long after the rest.

## Stragglers at this scale

With one disk at a tenth from second 13, the median process finished its checkpoint in 52.1 s, as in a
healthy run, but the last needed 75.7 s. A few percent of the processes made calls of about 10 s each,
with 87,000 retries. Ten of the clients were also running the history checker. The tail went away with
[detection by the server](straggler-detection.md), which also gives the likely cause.

## What did not break

4,000 creates took at most 1.0 s. A shared file was as fast as a file for each process, so its size
marks are no hot spot. No server answered `Busy` in the counters that were sampled.

## Version 0.2.0

With detection moved into the servers, 32 servers and 2,000 processes behaved as on one host: no false positive,
and 92 to 97% with a slow disk or link. Before links were handled (0c6225c), a restart with a slow link gave 36%: lease
renewals timed out, and the server had 3,465 orphaned sockets. The scaling runs were on 0c6225c (32 servers) and 4bc4285.

64 servers again showed what 32 had not. In order, on 05e39dc unless noted, MiB/s:

| Write | Restart | What happened |
|--:|--:|---|
| 5,791 | 5,335 | Cold tunnels. The slowest call took 6 s, against up to 38 s on 0.1.0. |
| 5,485 | 1,964 | The readers started during the catch-up, which then took 90 to 130 s, with 21 million retries. |
| 5,805 | 5,697 | Shared file. |
| 5,366 | 2,230 | One slow disk in each phase. |
| 5,696 | 5,622 | |
| 5,983 | 4,111 | The write had avoidance off. The restart had both fixes below and started with the servers; the catch-up took about 30 s. |
| 5,924 | 3,123 | Both fixes. The restart's first calls waited 31 s, and by my mistake a disk was slowed for its last 25 s. |

**The catch-up collapsed** while all 63 peers waited for the scans of one server. From the code: the 10 s timeout
included the wait behind other scans, and the server went on building pages for callers that had given up. The timeout now doubles,
and requests of closed connections are skipped. Waiting reads are still sent again about once a second, and compete for that CPU.

**Healthy writes lost up to 8%** to [false positives](straggler-detection.md#false-positives-on-64-machines).

Open: restarts are 4 to 10 points below those of 0.1.0. These began while every server was
still re-protecting, and the machines showed up to 20% of stolen CPU time; the causes were not separated. Next:
alternate the versions on one cluster, with the restart begun once all servers are healthy.

## The history checker on 12 machines

Six servers, three metadata hosts and three client hosts, one of them with two mounts. The faults were power losses of one or all
servers or metadata hosts, partitions (one way too), pauses, disks at 2 MiB/s, and four emptied disks in each run.

| Commit | Minutes | Calls | Faults | GiB checked | Violations |
|---|--:|--:|--:|--:|--:|
| ec06fac | 20 | 331,596 | about 70 | 96 | 0 |
| 05e39dc | 30 | 572,831 | about 80 | 168 | 0 |

## 32 machines after the catch-up changes

On 01f6f00, a restart that was launched together with the servers, after a power loss on all of them, read 94% of raw, and its
slowest call took 3.8 s. The 64% of before was on 64 servers with twice the files, so the two do not measure the gain; the
alternating runs are in [catch-up.md](catch-up.md).

The two checkpoints gave only 79% and 84%. The first one's timeline is flat at 3,050 MiB/s until second 50, and then has 10 s at under
200 MiB/s. One client machine had lost 84 s of CPU time to its host, against a median of 24 s. We did not record which
ranks were late. If they were that machine's, the scheduler has a share in it: servers serve calls by age, so a slow client gets
no more than an equal share while the others are still writing.
