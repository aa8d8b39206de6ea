# The order of waiters

## Problem

On machines, the median call of 20,000 ranks took 5 s and the slowest 43 s. The last clients finished alone while the disks idled.

**Roofline.** While the disks are saturated, the mean latency is fixed: the bytes in flight divided by the rate. The best order makes every call take that long.
No order lets a client exceed its own rate, so the job takes at least as long as its slowest client would need alone.

## Causes

| Queue | Defect |
|---|---|
| The client's staging limits | A slice needed room at all its servers at one moment. After a wait for one, it went to the end of the next one's queue, and a new slice could take the room of a waiter that had just been woken. |
| The client's windows | A retry or a handoff went to the end. |
| A session at its limit of buffers | Its deferred flows returned only once a whole ring was free, which new flows could prevent. With the tests' small pools, a read waited for 1,700 of 1,800 calls. |
| The servers' admission | It was by age already, but had no memory. A client that started 4 s late stayed 4 s behind. |

## Design

**One order.** Every queue serves the slice that started first. A waiting slice holds nothing, since it may wait for a paused server, so later slices overtake it elsewhere.
Their charges do not count against it, up to half of the limit.

| Rejected by argument | Why |
|---|---|
| One queue for all servers, or reserving room while waiting | A paused server would block the others. |
| A slice passes each limit once | Slices that have passed a server before its pause would all be staged, without bound. |

The first version hung: waiters with equal start times yielded to each other's queues forever. Calls that a pause has delayed start in the same iteration of the loop.

**A bonus for clients that lag.** Each server keeps the bytes that it has served to each connection, with a decay of 30 s. From 2% below the mean, flows count as older, and from 10% by half of the mean wait.
That bounds the share at twice the usual one, so a new job cannot stall a running one, and it needs no new format. Fair queueing by bytes alone would serve the parts of a call at different times. The constants were not tuned.

## Simulator

`experiments/order_of_waiters/long_tail_test.cc`: 16 disks of 200 units a second, and 10 clients of 200 ranks that make five calls of 8 units. A client's link has 2 to 2.5 times its share.
Two clients are hindered. Each cell is the range of three seeds. Parity allows writes 89% of raw.

| Case | | Before | One order | And the bonus |
|---|---|--:|--:|--:|
| None | Write, % of raw | 84.6 to 85.0 | 85.6 to 85.9 | 85.4 to 85.7 |
| | Slowest write, s (median: 5.2 before, 5.7 after) | 14.0 to 17.6 | 6.8 to 7.3 | 6.6 to 6.9 |
| | Read, % of raw | 98.8 to 99.0 | 98.0 to 98.2 | 99.0 to 99.2 |
| | Slowest read, s (median 4.9) | 11.3 to 14.4 | 5.4 to 5.5 | 5.6 to 5.9 |
| They start 4 s late | Write | 79.4 to 79.9 | 79.8 to 80.0 | 82.9 to 83.0 |
| | Read | 91.4 to 91.6 | 90.9 to 91.1 | 96.0 to 96.5 |
| They pause for 4 s | Write | 81.8 to 82.2 | 82.3 to 82.6 | 83.9 to 84.0 |
| | Read | 94.3 to 94.6 | 94.3 to 94.5 | 96.7 to 97.3 |
| Their links have 1.2 times their share | Write | 79.1 to 80.6 | 80.8 to 82.1 | 83.0 to 84.1 |
| | Read | 94.5 to 95.4 | 94.4 to 95.2 | **93.4 to 93.9** |
| A server loses power | Slowest write, s | 13.9 to 15.4 | 10.7 to 11.5 | 10.8 to 10.9 |
| | Slowest read afterwards, s | 17.3 to 24.6 | 6.6 to 6.9 | 6.6 to 6.9 |

Nearly all of the first gain is from the staging limits. Without the order in the write windows, the slowest write after the loss took 11.6 to 11.8 s.

## Real processes

16 loop devices of 12 MiB/s, and 10 mounts with one thread and 200 ranks each, which make four calls of 512 KiB. The runs alternated on a shared host with 32 cores and a load average of 80 to 400.
"After" also has other changes of that day, to lookups and to TCP's segment size. Each cell has three runs.

| Case | | Before | After |
|---|---|--:|--:|
| Two mounts get 7.5% of a core, about what they need | Write, % of raw | 76.1, 80.4, 79.0 | 79.5, 82.3, 82.9 |
| | Slowest write, s (median: 5.1 before, 5.6 after) | 15.9, 16.4, 17.4 | 8.0, 7.5, 7.3 |
| | Read, % of raw | 93.9, 96.4, 95.1 | 96.4, 97.7, 96.4 |
| | Slowest read, s | 12.8, 12.9, 12.4 | 6.5, 6.0, 6.4 |
| A server is killed during the write | Write, % of raw | 80.8, 80.1, 79.9 | **79.7, 79.5, 78.5** |
| | Slowest write, s | 15.3, 17.2, 15.2 | 13.7, 11.9, 11.2 |
| | Read afterwards, % of raw | 88.1, 88.5, 88.4 | 88.6, 88.6, **84.6** |
| | Slowest read, s | 17.0, 16.5, 16.7 | 7.0, 6.9, 8.4 |
| Zipf files, calls of 64 KiB to 2 MiB, 100 ranks each | Write, % of raw | 68.9, 73.1, 68.3 | **58.1**, 68.0, 72.4 |
| | Read, % of raw | 87.0, 90.9, 86.5 | 91.7, 94.1, 92.8 |

With Zipf files, the median rank ends after 7 s and the largest after 21 to 27, so those rates mostly measure one rank's latency on a busy host.

The bonus by itself showed no gain here. With two mounts stopped for 6 s, writes got 82.7, 83.3 and 83.1% without it, and 83.5, 83.6 and 83.0% with it; reads 97.9, 98.2 and 96.8% against 96.7, 95.6 and 98.2%.
An unlimited mount can use all of these slow disks alone, so there is no tail to remove. Calls of 4 MiB on arrays of 50 MiB/s and 200 IOPS got 87.9, 81.5 and 87.7% without it, and 87.4, 83.0 and 88.9% with it.

On 107 machines, in one run each and on different machines, the slowest write of 20,000 ranks fell from 43 to 11 s, and the slowest read from 38 to 12 s. The rates were 84 and 95% of raw; two earlier runs had 81 to 87 and 94 to 96%.

## Rejected: a shorter queue in the store

Even the first flow in the scheduler waits behind up to 500 ms of work, which limits how fast a client catches up. We expected that a shorter queue would be free.

| | 500 ms | 300 ms |
|---|--:|--:|
| Simulator, two late clients, three seeds | 82.8 to 82.9 | 84.8 to 85.0 |
| Simulator, each disk operation takes up to 60 ms | 59.7 | 50.5 |
| Simulator, servers are paused for 20% of the time | 76.6 | 74.4 |
| Real arrays, 4 MiB calls; the first column without the bonus | 86.8, 80.4, 87.1 | 74.7, 80.1, 81.8 |

## What stands in the way

**Small calls gain nothing.** They wait for round trips and commits, and not in the scheduler. `short_disk_queue.patch` moves their queue there, and gives lagging clients eight times the bonus.
In the simulator, with calls of two units and two clients that are paused for 70 ms of every 100, the last client then ended later: after 12.5, 12.1 and 11.7 s with 24, 48 and 96 chunks in the store, against 11.5 s. The median one ended after about 9.5 s.

**The slowest machines are slow when alone too.** In the strided checkpoints before this change, three of the last clients sent about 29, 40 and 42 MiB/s while all others were writing, and 35, 49 and 50 afterwards.
Their hypervisors withheld 40 to 60% of their CPU time. No order could gain them more than a fifth. With 128 KiB calls the rates were 53 and 84, so that case has room which we did not reach.

With 20,000 ranks, the disks now stay at their cap until the last 3 s. They write 1.08 bytes for each byte, and the last client lost 60 to 70% of its CPU time.

**Costs.** A mount may stage half as much again. The median call takes up to a tenth longer, since the mean is fixed. A waiter is woken 3 to 7 times for each call, and 29 times if 200 ranks all need every server; that was not counted before.
