# Network threads that own their sockets

## Problem

One server should take 1.56 GB/s from 4,000 processes with 64 KiB calls, and 3.1 GB/s at 0.45 CPU s/GB
from 64 processes with 1 MiB calls. It took 1.05 and 1.91 GB/s. The event loop was the limit, and its
fork-join helpers idled during its serial part ([server-roofline.md](server-roofline.md)).

## Design

A service spreads its connections over several *socket loops* (`net/socket_shard.h`). Each does epoll, the
handshake, framing, the copy and the CRC32C, and exchanges batches of callbacks with the one protocol loop.
The simulator runs the same queues on a single loop.

| Question | Chosen | Rejected by argument, and not built |
|---|---|---|
| Where a payload goes | A credit posts its buffer to the connection | Asking the protocol loop for each header: a round trip for each chunk. A shared pool: late data could take the buffer of a credit |
| Who releases memory | Only the protocol loop. A socket loop borrows, and reports when it is done | A lock for each connection: the protocol loop would wait for system calls |
| Light load | The protocol loop's thread runs the socket loops, through their epoll descriptors | Permanent threads: four more wake-ups for each write. Moving single connections: much more state |
| When threads run | From 70% of a core, until all together use less than 60% | Elapsed time instead of CPU time: an overloaded host would get more threads |
| A slow protocol loop | A thread waits once 1 MiB of its events is queued | Unbounded queues (I2) |

## Measurements

`experiments/server_tuning/measure.sh`, d0db6ff (fork-join) against 9d8a4b2, alternately, 3 runs of
6,000 MiB or 4 GiB. Medians, with the range. The 32-core virtual machine ran nothing else, **but its host was
oversubscribed**: its CPUs waited 88 to 560 s for the host in five of the six rounds, and more in the longer
rounds of the new commit. That commit also has the store's and the client's changes of the same day.

| 4,000 x 64 KiB | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|--:|--:|--:|--:|
| Fork-join | 0.86 (0.79 to 1.07) | 2.32 | 0.84 (0.69 to 1.07) | 2.40 |
| Network threads | 1.48 (0.85 to 1.97) | 2.19 | 1.38 (0.80 to 1.94) | 2.38 |
| with BBR and 16 KiB segments | 1.23 (1.16 to 1.85) | 2.41 | 1.33 (1.10 to 1.37) | 2.52 |
| with mimalloc | 1.05 (0.85 to 1.29) | 2.54 | 1.19 (1.01 to 2.31) | 2.55 |

| 64 x 1 MiB | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|--:|--:|--:|--:|
| Fork-join | 1.58 (1.28 to 1.91) | 0.88 | 1.07 (0.98 to 1.10) | 1.19 |
| Network threads | 1.97 (1.81 to 2.24) | 0.77 | 2.48 (2.13 to 2.54) | 0.88 |
| with `--network-threads 1` | 1.60 (1.50 to 1.66) | 0.62 | 1.87 (1.41 to 1.92) | 0.79 |
| with BBR and 16 KiB segments | 1.76 (1.70 to 1.82) | 0.92 | 2.22 (2.07 to 2.30) | 1.22 |
| with mimalloc | 1.98 (1.58 to 2.27) | 0.78 | 2.27 (1.85 to 2.78) | 0.91 |

- With 4,000 processes the ranges of old and new overlap, so that row was repeated on a steady host (below).
- With 4,000 processes the protocol loop used 1.9 to 3.2 s for the write, against 5.2 to 5.6 s. In the best run
  that is 20 µs for each flow, and 31 µs for a read, so the loop alone would allow 3.3 and 2.1 GB/s.
- The threads alone gain 23% for writes and 33% for reads with 64 processes, and cost 24% and 11% more CPU.
- [Reno with full segments](loopback-stalls.md) alone saves 16% of the CPU for writes and 28% for reads
  with 64 processes. It applies only to loopback.
- mimalloc shows no gain beyond the noise, although we expected one from the objects that cross threads. It
  was not adopted.
- One process with 8 KiB calls is unchanged: a median write takes 0.85 ms against 0.90, and a read 0.44
  against 0.45.

## On a steady host

Commit 294ee1a alone, 3 runs of 8,000 MiB or 4 GiB; the CPUs waited under 2 s in each round. The old commit was
not run again. Its one round on a steady host, above, gave 1.07 GB/s in both directions with 4,000 processes.

| Workload | Write GB/s | CPU s/GB | Read GB/s | CPU s/GB |
|---|--:|--:|--:|--:|
| 4,000 x 64 KiB | 1.83 (1.75 to 2.03) | 2.05 | 1.78 (1.71 to 1.82) | 2.25 |
| 64 x 1 MiB | 2.17 (2.16 to 2.37) | 0.80 | 2.53 (2.42 to 2.65) | 0.92 |

**The target for 4,000 processes is met in every run. Both targets for 64 processes are missed.**

## Where the rest goes

CPU seconds for each GB written by 64 processes, in the best run of the comparison: network threads 0.40, protocol loop 0.14,
index 0.05, disk threads 0.05. The bare loop needs 0.25 in all. No function of the protocol loop stands out,
and wake-ups and context switches took about a quarter of all samples on a busy machine. At 2.2 GB/s no thread
is saturated, so the commits probably limit the writes; that was not confirmed.

Not tried: more than four threads, one record for several adjacent chunks, and fewer messages for each flow.
1- and 2-core servers use no socket threads, and were not measured.

## As few threads as the load needs

With 64 processes each of the four threads was idle three quarters of the time, and slept after almost every event. One
thread did the same work for 0.32 instead of 0.40 CPU s/GB, with a ninth of the context switches ([server-cpu.md](server-cpu.md)).
`SocketLoopGroup` therefore runs the four socket loops on 0, 1, 2 or 4 threads. The number doubles when a thread is busy for 90% of
50 ms. That is elapsed time outside `epoll_wait`, because a preempted thread can be the bottleneck with less CPU time.
4,000 processes still get 1.83 and 1.79 GB/s.
