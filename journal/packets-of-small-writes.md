# Packets and parity of small writes

## Problem

On 107 machines, strided writes of 47,008 bytes took 23 and 32 s, where the limit is 10. The samples of those runs show two causes:

- The clients sent 1.23 bytes for each byte, of the 1.31 that the disks wrote. Between the start and the tail, the disks were at 76 and 88% of their cap.
- The last client lost 60% of its time to the hypervisor, and was idle for 15%. It made about 550 calls a second, with 1.1 ms of CPU time each.
  The target of 60% needs 1,070. Its tunnel and its kernel pay for each packet.

## Roofline

A call has 1.72 flows of four messages, and its share of a batch adds about 0.6: **7.5 packets** unless messages share them. Groups of 16 need 6.3% of parity, and about
half a fragment more for each batch, since parity is as large as the largest member. So the ceiling is 92% with batches of 25 writes.

## Method

The host had a load of 20 to 300 from other work. The counts are reliable, and the times are not.

| Setup | Description |
|---|---|
| Tunnel | 64 servers in memory, and one mount with 100 ranks on two cores, in two network namespaces. A program on the client's cores carries each packet over UDP. The MTU is 60,000 and the round trip 2 ms, as on the machines. |
| Starved | The same on one core, of which another process takes 80% in bursts of 1 to 10 ms |
| Simulator | 64 servers and 40 clients of 100 ranks, for about a second. A disk has a token bucket of 50 MiB/s, and stalls for 100 ms when it is empty. Hosts are paused for 1 to 56% of the time. It has no cost for packets, and gave 18 to 19% of parity where the machines have about 20. |
| One host | 16 disks of 100 MiB/s, and two mounts with 128 ranks each |

A call took 10.5 packets in the first setup, and 330 µs on the client: 165 in the mount, 70 in the tunnel and 80 in the rank. Of the mount's time, `sendmsg` took 31%,
the passes over the data 10%, and the FUSE reply 7%. About 40% is spread over coroutines and their allocations, none above 2%.

## Changes

| Change | Its own gain |
|---|---|
| No `TCP_MAXSEG`. The limit of 16 KiB [dated from a stall on loopback](loopback-stalls.md), and cut each unit into five packets. | Packets for each call, one run: strided write 10.7 to 7.5, strided read 6.1 to 3.2, 4 MiB write 484 to 201, 4 MiB read 449 to 164. It changes nothing at an MTU of 9,000 or less. |
| A confirmation leaves with the next request to its home, or after 100 to 200 ms instead of 50 | Simulator, with serial disks: 4.72 to 4.18 sends from the client. |
| A batch needs a quarter of its file's writes, and waits for up to half the mean latency | Simulator, three seeds: parity 18.0, 19.0 and 18.9% before, and 13.9, 13.5 and 13.8% after; 82, 76 and 81% of raw before, and 83, 88 and 85% after. One host: device bytes 1.65, 1.76 and 1.74 before, and 1.55, 1.65 and 1.63 after; 52, 49 and 51% of raw before, and 51, 51 and 54% after. |
| Once writes take over 40 ms, the successors of a batch start together | Starved, three pairs with a threshold of 25 ms: 19.1, 23.8 and 18.1 MiB/s before, and 25.4, 30.3 and 20.4 after; 8.0 to 8.8 packets before, and 7.1 to 7.6 after. Simulator: 7.1 to 5.4 sends in both directions. |
| Waiting calls poll for signals and deliveries at common times | 40 calls that wait for 2 s wake their loop 64 times instead of 1,174. Throughput was not measured. |
| The placement is kept with the file, and the choice of servers reads no clock | Those functions had about 2% of the mount's samples with strided calls, and 9% with calls of 128 KiB. Not timed alone. |

All changes, with the others of that hour, against the start: behind the tunnel, three alternating runs. The client's cores were not saturated, and the strided rates did not rise.

| Workload | Packets for each call before | After | MiB/s before | After |
|---|--:|--:|--:|--:|
| Strided write | 10.4, 10.3, 10.3 | 7.7, 6.2, 6.2 | 147, 105, 146 | 133, 126, 133 |
| Strided read | 5.7, 5.6, 5.3 | 3.0, 2.6, 2.8 | 361, 225, 232 | 412, 229, 235 |
| 128 KiB write | 33, 33, 33 | 20, 18, 18 | 178, 161, 113 | 227, 184, 194 |
| 128 KiB read | 13, 13, 14 | 6.1, 6.2, 6.2 | 333, 231, 204 | 462, 269, 406 |
| 4 MiB write, 32 ranks | 488, 487, 476 | 209, 195, 209 | 365, 310, 250 | 439, 330, 371 |
| 4 MiB read | 426, 407, 336 | 163, 146, 160 | 501, 513, 372 | 658, 434, 402 |

A lone write of 4 KiB took a median of 12.6, 12.3 and 12.1 ms before, and 12.8, 12.3 and 12.6 ms after.

## Costs

| Change | Cost |
|---|---|
| Full segments | Bursts are larger on a path with an MTU above 16 KiB. With BBR and no delay, one rank's 16 MiB reads took at most 46 and 53 ms, against 53 before. |
| Later confirmations | While a client has other writes in progress, another host's read asks the holders for up to 200 ms after a write. |
| Larger batches | Idle disks gain nothing from less parity. In the simulator, one client of 4, 16 or 100 ranks lost 1 to 3%, and four clients on hosts with pauses lost 12%. |
| Common starts | Where the disks are the limit, the simulator lost 1, 3 and 6%, with 16 to 17% of parity: the writes that a stalled disk delays now form small batches. I accepted that, because the slowest client ends the job. |

## On machines

Two runs on 107 machines had the first three changes, and new orders of waiters. **They were no faster:** 29 and 28 s against 23 and 32, with half of the clients done after 19.7 and 18.6 s against 15.8 and 17.6.
The clients sent 1.20 bytes for each byte instead of 1.23, and those that I checked retransmitted at most 0.03 segments for each call. The median call took 84 and 75 ms instead of 66.
In the second run the disks were at 72% of their cap, and the six worst servers lost 48 to 61% of their time, against 37 to 51% before. So latency was the limit, and the larger batches probably cost more than they saved.

The simulator shows that regime with 8 clients and pauses of 20 ms on average. In MiB/s:

| Variant | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| The old batches | 510 | | |
| Larger batches | 492 | | |
| **With common starts, as built** | 471 | 485 | 475 |
| With commit records that avoid lagging servers | 494 | 506 | 507 |
| The old batches, and the best of four servers by latency for each holder and commit record | 595 | | |
| Larger batches and that choice | 537 | | |

A server lags if its recent commits took 2 ms longer than the mean. That rule changed nothing with 16 equal servers (87.7% against 87.6). It is only in `experiments/small_writes/avoid_lagging_servers.patch`,
because the servers of one test then received 8.2 segments for each write instead of 7.5, and I had no time to find out why. The best of four gains more, but the best of eight lost 10% with those 16 servers.
A choice by latency is the next thing to try. The last three changes have not run on machines.

## What did not work

| Option | Result |
|---|---|
| Start writes once half of the writers wait, or nearly all (`experiments/small_writes/start_by_writer_count.patch`) | Sends fell from 7.6 to 6.0 and 3.8, but serial disks went from 68% to 61 and 58%. With 16 servers and short writes it lost 14%, hence the threshold of 40 ms. |
| The best of eight holders and commit servers, by reported load or measured latency (`experiments/small_writes/server_choice_and_batch_rules.patch`) | 67.9 and 67.1% against 68.4. With pauses of 6 ms and saturated disks, the best of four gained nothing either. |
| A batch waits for seven eighths of the sending writes | 11% of parity and 86% of raw, but 8 to 16% less on idle disks |
| A batch waits for the difference between the mean and the least latency | 12% of parity and 87% of raw, but up to 17% less on idle disks |
| `SCHED_BATCH` for the mount | As many packets as before |
| Merging adjacent writes | Not built. Ranks without a barrier drift apart, so their concurrent writes are rarely adjacent. Keeping a host in step is the first row. |
| One batch across a host's event loops | Not built. A mount on two cores uses one loop for data. |

**My first simulation misled me.** Its disks transferred one commit at a time, so every write took about the same time, and larger batches gained nothing. Under a token bucket, most
data is acknowledged within a few milliseconds while the mean write takes 60. The old batch waited for as long as its first write's data had taken, and so was small.

## What stands in the way

- The slowest client needs half the CPU time for each call. The measured gains do not add up to that. The rest of the mount's profile is flat.
- With serial disks, a simulated write of 81 ms spends 34 on its data, 5 waiting for its batch, 23 on the parity and 19 on the commit record. The last two carry an eighth of the bytes, but each
  waits for whole commits on several servers. I7 and I11 keep them in sequence.
- A write of 128 KiB has two fragments, so its parity is half of its size unless groups span files.
- A strided read takes 1.08 disk bytes for each byte, and the machines' disks were at 84 to 87% of their cap. Its tail comes from the same slow clients.
