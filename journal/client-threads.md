# One client at 3.2 GB/s

**Problem.** One I/O thread writes 1.1 to 1.4 GiB/s with parity. Its profile has no single hot spot:
the copy into the socket 14%, CRC32C 10%, XOR 10%, and most of the rest in the loopback TCP stack and
wakeups. At 0.7 to 0.9 CPU s/GB, 3.2 GB/s needs three cores.

## First design: worker engines

It is in commit 62c15a6, and was replaced by [helper threads](#second-design-helper-threads).

| Option | Verdict |
|---|---|
| One thread for each group of servers | Not built: a parity group spans all servers. |
| Always several threads for large calls | Not built: 4,000 processes would multiply their connections, and smaller slices cost parity (9.4% with 8 threads against 7.0%, at 16 MiB on 16 servers). |
| Pass whole slices to other engines while the first thread is busy | Chosen at first. The protocol logic stays single-threaded, and a process that waits for disks never starts a second thread. |
| AVX-512 for the XOR | No gain that a busy machine could show (647 to 716 against 662 to 818 MiB/s). Not kept. |
| Write each flow's chunks at once, while they are in the CPU cache | The same (656 to 790 MiB/s), and a failed write would re-enter the receive path. Not kept. |

The first rule for dropping the workers used the same threshold as for starting them. With workers the
first thread mostly waits, so they were switched on and off. They now start at 40% and stop at 5%.

### Results

`bench/run-suite OUT threads`: one process, 16 servers on memory-backed storage, all on one quiet
32-core machine. Write / read in MiB/s, single runs, before the TCP change below. The target is 3,052.

| Threads | Parity, 16 MiB | Parity, 256 MiB | `none`, 16 MiB |
|---|---|---|---|
| 1 | 1,108 / 1,514 | 1,438 / 2,120 | 1,439 / 1,712 |
| 2 | 1,792 / 2,296 | 1,945 / 4,091 | 2,319 / 2,417 |
| 4 | 1,761 / 884 | 2,957 / 4,904 | 2,378 / 1,562 |
| 8 | 1,933 / 770 | 3,893 / 4,914 | 2,470 / 1,153 |

256 MiB calls pass the target. 16 MiB calls miss it: at 3.2 GB/s such a call has 5 ms, and its rounds
(request, data, parity, mark) are sequential, so no thread count overlaps them. Asynchronous calls
would.

## Reads that stalled for 120 ms

About 1% of 16 MiB reads took 110 to 135 ms, which explains the low read figures above. Wrong guesses:
the server's 100 ms scan, and page faults in its cache. A trace showed that both flows of one connection
stalled, until about the time of the client's first probe, and the kernel counted thousands of zero
windows. The explanation that fits: loopback segments are 64 KiB, so a young connection's window can be
below one segment without the receiver announcing more. `TCP_MAXSEG` of 16 KiB removed the stalls.
Alternating runs on a busy machine:

| Segment size | MiB/s | p99 ms |
|---|---|---|
| 64 KiB | 630, 759, 692 | 126, 58, 122 |
| 16 KiB | 861, 878, 1,138 | 58, 31, 34 |

On the quiet machine, 16 MiB reads then reached 2,464, 2,976 and 2,834 MiB/s with 1, 4 and 8 threads
(medians of three).

## Second design: helper threads

The first design's explanation, sequential rounds, was only part of the cause. In its profile CRC32C,
XOR and the copies were 17% of the samples, and waking and switching threads 20%. Eight workers cut a
16 MiB call into 128 flows of two chunks on 128 connections, and the size mark followed the last
worker's parity instead of overlapping it.

Now one engine runs the protocol, with 32 flows on 16 connections. Its socket calls, checksums and
parity run on helper threads, by fork and join (`api/helper_threads.h`, `net/transfer_batcher.h`). A
slice's checksums and parity are computed group by group while its requests are in flight, and eight
slices are in flight instead of four. Those two changes were not measured alone.

Quiet machine, 16 servers on memory-backed storage, parity; commit fc8737c against e16e2e9 (with the build fix of 6dd58a7), three
alternating runs. MiB/s as median (worst). The CPU time includes generating and verifying the data.

| Processes, call | Write before | Write after | Read before | Read after | Write CPU s/GB | Read CPU s/GB |
|---|--:|--:|--:|--:|---|---|
| 1, 4 MiB | 805 (798) | 997 (961) | 1,743 (1,697) | 2,414 (2,261) | 1.19 to 1.68 | 0.71 to 1.56 |
| 1, 16 MiB | 1,936 (1,859) | 2,453 (2,438) | 3,115 (2,687) | 4,378 (4,096) | 1.31 to 1.14 | 0.83 to 1.08 |
| 1, 256 MiB | 4,538 (4,219) | 4,073 (3,932) | 5,800 (5,543) | 5,806 (5,225) | 1.05 to 1.16 | 0.70 to 1.22 |
| 16, 16 MiB | 4,705 (4,539) | 6,838 (6,538) | 7,598 (7,202) | 8,515 (8,496) | 1.46 to 1.30 | 0.97 to 1.02 |
| 16, 1 MiB | 2,381 (2,352) | 2,469 (2,379) | 4,185 (4,149) | 4,823 (4,594) | 2.11 to 2.06 | 1.24 to 1.27 |

The costs are 10% of the write throughput at 256 MiB, which stays above the target, and the CPU time of
spinning. **The 16 MiB write still misses 3,052 MiB/s, by 20%.**

### Variants

An earlier quiet run, with BBR on loopback and four slices in flight; one process, 16 MiB calls,
medians of three. The worker engines gave 1,834 and 2,728 there (one run).

| Variant | Write MiB/s | Read MiB/s | Write, read CPU s/GB |
|---|--:|--:|---|
| One thread | 1,061 | 2,497 | 0.93, 0.43 |
| Helpers that never spin | 1,893 | 2,411 | 1.25, 0.85 |
| **Spin for 0.3 ms** | 2,107 | 3,670 | 1.73, 1.31 |
| Spin for 2 ms | 2,143 | 3,553 | 3.20, 2.12 |
| The same with 4 threads | 1,835 | 3,497 | 1.93, 1.12 |
| The same with slices of 256 KiB for each server | 1,922 | 3,402 | 3.35, 2.21 |
| The same with slices of 1 MiB | 1,845 | 4,077 | 3.33, 1.88 |
| The same with Reno instead of BBR | 2,337 | 4,013 | 2.74, 1.90 |

We expected smaller slices to gain by pipelining their groups. They lose, because each flow costs
wake-ups at both ends.

### Where a 16 MiB write spends its time

Mean times from the start of the call, in the last variant above. The target allows 5.2 ms.

| Event | ms |
|---|--:|
| Requests sent, checksums and parity computed | 0.9 |
| Last `Ready` handled | 1.6 |
| Last data sent | 2.8 |
| Last acknowledgement | 4.7 |
| Last `Ready` for parity | 5.1 |
| Parity and size mark durable | 6.5 |

The two commits take 3.3 ms, although the storage is memory. Requesting the parity's buffer
during the first commit would save 0.5 ms, but breaks I3. Running the event loop on the caller's thread
would save two wake-ups, but would expose it to the application's signal handlers. Neither was built.

### A trace of both ends

Quiet machine, 16 MiB calls with parity. Median times of the last event of each kind, from the start of the call:

| Event | ms |
|---|--:|
| Requests sent | 0.4 |
| Checksums and parity computed | 1.1 |
| Last chunk received by a server | 3.6 |
| Last acknowledgement handled | 4.5 |
| Last parity chunk received | 5.6 |
| Call complete | 6.7 |

A server takes 0.2 to 0.4 ms to write 1 MiB, 0.15 ms to index it, and 0.3 ms to index one parity group with its members.
Each change of thread adds 0.05 to 0.1 ms.

| Variant | Write MiB/s | Verdict |
|---|---|---|
| None | 2,278, 2,162, 2,225 | |
| 16 threads | 2,205, 2,257 | No gain, so the transfer is not limited by the client's threads. |
| Servers update the index on their event loop | 2,504, 2,476, 2,174 | Not kept: a lookup can block (I4). |
| The I/O thread never sleeps | 2,379, 2,425 | Led to the next row. |
| **It polls for 0.3 ms while the helpers are active** | 1,573, 2,256, 2,294 against 2,051, 2,078, 2,052, in a later series | Kept, for 10% more CPU time. The first run directly followed the deletion of the warm-up's files. |

The target of 5.2 ms needs 1.5 ms less, and no single step has that much to spare. With 256 MiB calls, neither polling,
16 threads nor 16 slices left the range of 3,600 to 4,000 MiB/s, and 4 slices gave 3,198. The 10% against worker engines remains.

### CPU time of one thread

In a profile of one thread that writes 16 MiB calls (busy machine), `sendmsg` takes 62% of the
samples, and checksums and parity 14%. On loopback `sendmsg` includes the receiver's TCP input and its
wake-up. With 1 MiB calls the socket calls and `epoll_wait` take 54%. No other function of the client
stands out, so the CPU time for each small call was not reduced.

## New against warm storage

B4 on a new cluster gave 1,823 and 2,894 MiB/s, which looked like a regression from 2,453 and 4,073. Those were on warm
storage. Three alternating runs of `bench/run-suite OUT threads` with parity and 8 threads, with tests on two other cores:

| Commit | Write, 16 MiB | Write, 256 MiB | Read, 16 MiB | Read, 256 MiB |
|---|---|---|---|---|
| 3fb354d | 2,098, 1,948, 2,346 | 3,861, 3,887, 4,109 | 4,160, 3,400, 4,426 | 5,516, 5,404, 5,216 |
| 48b9bad | 3,093, 2,848, 2,906 | 4,739, 4,353, 4,258 | 4,761, 3,886, 4,120 | 5,729, 3,837, 4,954 |
