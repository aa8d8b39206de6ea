# CPU time for each unit at full fan-in

## Problem and roofline

With 64 servers a 4 MiB call is 64 flows of one unit. Release 0.2.0 needs 1.9 times the CPU time of a bare program that
only sends, checksums and writes; the target is 1.25. The [bare receive loop](server-roofline.md) costs a server 0.3 s/GB, or
20 µs for a unit. At 0.9 s/GB a server would have 59 µs for everything.

## Where the time goes

`perf record` of the servers, through `run`, on a busy machine. Shares of the samples:

| | 64 servers, 4 MiB calls, parity, few concurrent calls | 1 server, 400 ranks, 64 KiB calls, `none` |
|---|--:|--:|
| CPU s/GB, with the background work that followed | 9 | 1.2 |
| Protocol loop and sockets | 56% | 42% |
| Index thread | 34% | 26% |
| Disk threads, with the copy into tmpfs | 10% | 32% |

The same code costs 7 times as much on the left. No function there exceeds 4% except context switches (9%) and wake-ups (8%).
The copies and checksums are 4%, and the allocator about 9%. Each server gets a few units for each wake-up and commit, on cold caches.
So the cost follows the size of the batches more than the code, and no local change can reach the target.

On the right the protocol loop spends 36% in `recvmsg` and CRC32C, 12% in `sendmsg` and 8% in `operator new`.

## Variants

An idle 32-core virtual machine, `bench/measure-cpu`, **one run each**, through `run`.

64 servers in memory, parity, 8 mounts, 1,000 ranks, 4 MiB writes to one file:

| Variant, each added to the one above | MiB/s | Servers, s/GB | Mounts, s/GB |
|---|--:|--:|--:|
| Adaptive socket loops (the first run on this machine, so it also paid for untouched memory) | 2,698 | 5.88 | 2.27 |
| Sockets on the protocol loop | 3,772 | 3.91 | 1.96 |
| mimalloc | 3,919 | 4.05 | 1.77 |
| `SCHED_BATCH` for all processes | 4,085 | 3.81 | 1.80 |

One server in memory, `none`, 8 mounts, 1,000 ranks, 64 KiB calls:

| Socket threads | Write MiB/s | s/GB | Read MiB/s | s/GB |
|---|--:|--:|--:|--:|
| Adaptive, up to 4 | 1,755 | 1.30 | 1,533 | 1.82 |
| None | 1,538 | 1.04 | 1,346 | 1.47 |
| Always 2 | 1,682 | 1.37 | 1,554 | 1.90 |
| Always 4 | 1,912 | 1.37 | 1,641 | 1.93 |
| Adaptive, mimalloc | 1,878 | 1.27 | 1,756 | 1.66 |
| Always 2, mimalloc | 2,106 | 1.23 | 1,686 | 1.77 |

## Against 0.2.0

The first workload above with 12 GiB, three alternating runs. The ranks' time includes generating the data.

| | MiB/s | Servers, s/GB | Mounts | Ranks | All |
|---|--:|--:|--:|--:|--:|
| 0.2.0 | 3,207 (2,992 to 3,314) | 6.20 | 0.27 | 2.33 | 8.80 (8.49 to 9.56) |
| Host engine and mimalloc, with the other changes of this release | 3,394 (3,333 to 3,516) | 5.00 | 1.89 | 1.03 | 7.87 (7.43 to 7.98) |

That is 11% less CPU time, where the target needs 34% less. **It is missed.** The bare program was not run again.

## Decisions

- **mimalloc is linked into the executable.** It gave more throughput in all five pairs above (4 to 25%), and less CPU time in all but one.
  Each pair is a single run. It had shown [no gain](network-threads.md) while every rank had its own connection.
- **The socket threads stay adaptive.** Fixed threads are as fast under load, but cost 30% more CPU time than none, and no one number suits both
  a host with one server and a host with 64.
- **The client's helper threads stay**, and the mount now uses them too. With fixed loops [one rank's 16 MiB writes](host-engine.md#one-rank-with-large-calls)
  took 12 to 17 ms, and with the helpers 10.
- `SCHED_BATCH` was not adopted: 4% in one run.
- An inline buffer in `Function` was not built. Callbacks may rely on a stable address while they run, and it would save an estimated 1%.

Not tried: a minimum interval between the commits of a busy server, and one index update for several commits.

## The bare program

`experiments/bare_checkpoint` generates, checksums and sends one unit to each server for each call. Its servers verify, write and flush whatever one poll has brought. It has no versions,
credits, parity or index, and no copy between rank and mount. On the idle 32-core machine, one run each:

| Senders | MiB/s | Servers, s/GB | Senders | All |
|---|--:|--:|--:|--:|
| 1,000, with one call each | 8,696 | 1.60 | 1.59 | 3.19 |
| 64, with 16 calls each | 9,300 | 1.63 | 1.41 | 3.04 |

Fewer, larger messages save it only 5%: on this machine it is bound by its four passes over memory. It is leaner than the program behind the target, against which 0.2.0 had 1.9.
So 1.25 times is 4.0 s/GB. Two more copies (0.5) and 5% of parity leave 0.2 s/GB, or 13 µs for a unit, for the whole protocol and the index.

## A second attempt

64 servers, 8 mounts of 2 threads, 1,000 ranks, 20 GiB in 4 MiB calls. One build, with each variant selected at run time; one run each, and two of the first row.

| Variant, each alone | MiB/s | Servers, s/GB | Mounts | Ranks | Kept |
|---|--:|--:|--:|--:|---|
| All of the next four | 4,673, 4,792 | 3.33, 3.21 | 1.76, 1.79 | 0.70, 0.68 | |
| Without starting writes in batches of 16 (`experiments/write_batching`) | 4,902 | 3.23 | 1.73 | 0.67 | no |
| Without a last-in, first-out cache before mimalloc (`experiments/allocation_cache`) | 4,581 | 3.62 | 1.81 | 0.65 | no |
| Without waking an event loop outside its mutex | 4,676 | 3.17 | 1.89 | 0.72 | no |
| Without non-temporal stores in the library | 4,689 | 3.43 | 1.84 | 0.77 | yes |
| The servers sleep 2 ms before each poll | 4,478 | 3.32 | 1.84 | 0.71 | no |
| `SCHED_BATCH` | 4,788 | 3.14 | 1.73 | 0.67 | no |

**My main guess was wrong.** A profile showed 7 context switches for each unit, so I built the batching. But in such runs only about 130 of the 1,000 ranks were in a call. The
others probably waited for `open`, which the kernel runs one at a time for each directory. There the servers' sleep of 4 ms had cut their time from 4.4 to 3.0 s/GB. In the series
above, after the library's `open` had become concurrent, 700 calls were in flight, the queues formed batches by themselves, and neither variant gained.

The allocation cache is within the noise: on one server with 64 KiB calls it gave 1.35 and 1.51 s/GB against 1.52. mimalloc has 7% of a server's samples, and the cache
only moved them into `operator new`. So that time is cache misses, and I did not cut the 270 allocations one by one.

Three changes were kept on the evidence of a profile on a busy machine, and were not timed alone:

| Change | Share of the samples before | After |
|---|--:|--:|
| A new fragment of a shared file needs no index lookup (`store/index/recent_keys.h`) | 5.4% of the servers | not measured |
| XOR with AVX2 | 4.8% of the mounts | 1.4% |
| Concurrent opens of a file share one size query | over 3% of the servers | not measured |

What remains is spread thinly. Of all samples, wake-ups and context switches take 15%, the five copies 20% and the index thread 14%.

The result, in [three alternating runs](figures-0.3.0.md#cpu-time), is 5.39 s/GB against 7.84 for 0.2.0: 31% less, and 1.8 times the bare program. The first step above had gained 11%. The
changes here account for little of the rest. Most of it probably comes from the concurrent opens and the longer run, through their larger batches. The target is missed.

One server with 64 KiB calls is bound by its protocol loop, at about 30 µs for a call. 4 GB/s needs 16, or several protocol loops, with the versions and the flow scheduler divided among them. That was not built.

## One rank's 1 MiB write

It takes four round trips and two commits: request, data, request for parity, parity. At 2 ms that is 8 ms and the commits, and
the target of 10 ms needs one round trip less. Asking for the parity's buffer during the data's commit, and a standing credit, both
hold one server's buffer while waiting for another, which I3 forbids. Neither was built.

## A third attempt

The target was 3.8 s/GB to write and 3.3 to read, from 7.6 and 5.8; the bare program's 2.9 is the roofline. **These changes do not reach it.**
The machine was saturated by other work, so the workload was smaller: 16 servers in memory, 1 MiB calls to one file, on four to eight cores. Variants ran
at the same time on the same cores. Runs of one variant differ by up to 30%, so the counts and the shares of the samples are the better evidence.

The profile of the whole host was flat:

| Share of the samples | Write | Read |
|---|--:|--:|
| `sendmsg` and `recvmsg`, with two copies, the kernel's zeroing of socket pages, and wake-ups | 16% | 14% |
| `pwritev` or `preadv` | 4% | 8% |
| Ranks: starting, their data, and their copy | 16% | 17% |
| etcd and the metadata service | 10% | 5% |
| Index threads | 9% | 14% |
| `operator new`, three quarters of it in one load | 6% | 6% |
| Page faults of the mounts | 3% | 2% |
| Record hash | 1.3% | 1.2% |

| Kept | Evidence |
|---|---|
| A [write buffer](index-buffer.md) in front of RocksDB | About 0.15 s/GB of writes |
| [Small queries and updates on the loop](index-buffer.md#small-jobs-on-the-event-loop) | Servers: 11% less to read, 19% less to write. 27% fewer context switches. |
| A thread pool wakes one thread for a burst of jobs, the one that ran last | Context switches for each unit read: 3.4 to 1.9, measured with the buffer and the next four |
| `operator new` prefetches mimalloc's next free block | Not timed alone. With the next row, `operator new` fell from 6.4% to about 4% of a read's samples, at 32 servers. |
| A condition's waiter is a local variable | Three allocations instead of seven for each promise |
| The record hash uses AVX-512 | 1.5 instead of 4.1 µs for 64 KiB. That is less than the CRC, so it stays on the loop, in a pass of its own. |
| `-fno-semantic-interposition -fno-plt` | Not timed alone |

The buffer and the last five together took the servers from 3.86 to 2.91 s/GB for writes, and from 2.34 to 2.05 for reads (mean of two runs).

| Not kept | Result |
|---|---|
| Shared buffers on huge pages, with `MADV_COLLAPSE` | A 4 MiB buffer costs 1.5 instead of 7.1 ms from its creation to its end, in a loop. In the cluster, zeroing each new huge page took 5 ms, probably because this virtual machine returns free memory to its host, and the total did not fall. |
| The same with `MADV_POPULATE_WRITE` | 6.1 ms in that loop: 1% of the workload |
| `MIMALLOC_LARGE_OS_PAGES=1` | 4 to 13% less in the medians of two series. A server then has 64 MiB resident instead of 40, and a mount does not return the memory of its writes. |
| A delay of 5 s before mimalloc returns memory | No gain |
| `SCHED_BATCH` for the servers | 11% less to read in one series, and 18% more to write. For all processes, 27% less to write in another. |
| A read cache that reuses a slot as soon as it is delivered | No gain |
| Sockets directly in the main loop's epoll set | Not built: the inner `epoll_wait` is 0.2% of the samples. |

One flow for all of a mount's calls to a server was not built. Their frames already share system calls, so it could save only a part of the protocol
logic, which is about a fifth of a read's samples. The five copies remain. `MSG_ZEROCOPY` and io_uring were not measured again.

## A fourth attempt

The targets were the same, from 7.1 s/GB to write and 5.3 to read. **They are still missed.** The workload had 64 servers in memory, 8 mounts of 2 threads, 400 ranks and
4 MiB calls to one file, built with `-O1`, at a load average of 80 to 300. The figures omit etcd and the metadata service. Unless stated, two variants ran at the same time;
two copies of one build then differed by up to 7%.

The passes over the data were a fifth of a write's samples. The counts explained much of the rest: for each unit a server switched context four times, and it committed
fewer than two units at once. Two things kept the batches that small:

- The opens of the shared file took as long as the run, 50 ms each, so only a fifth of the ranks were in a call. Under the directory's lock, each waited for the metadata
  service ([since removed](parallel-creates.md)), and for the file's event loop, which was busy with data.
- The scheduler prefers a thread that has slept, so a server answers each message before the mount has sent the next.

| Kept | Its own gain |
|---|---|
| A [cache of fragment windows](index-buffer.md#a-cache-of-windows) | Servers' user time for reads: 1.22 and 1.38 s/GB against 1.31 and 1.60. The total did not fall in those pairs, in which the servers made a quarter to a half more read calls. That count varies as much between runs of one build. |
| A chunk whose client was slow to use its credit waits for others to share its commit | Writes: 7.12 and 6.67 s/GB against 7.94 and 7.75, with about half the write system calls in the servers. With faster opens, 6.39 against 6.65. |
| Both, with the other changes to opens and the further loops that were then reverted, against the start | Write 6.89 against 7.78 s/GB, read 4.85 against 5.73. Strided calls on 16 servers: 4 and 7% less. One call for each of 512 new files: no change. One pair each. |

The commit's delay belongs to each record: a quarter of its own handshake beyond 4 ms, at most 8 ms, and only for a flow of one chunk among eight or more flows. A write has
five round trips, so it grows by about a twentieth, and a prompt client's record or any control record starts the commit at once.

| Not kept | Result |
|---|---|
| A busy mount moves large transfers to loops that own no file, and a further engine starts with the known size | Slowest open for reading: 0.46 s against 1.6 s, with no change in CPU time. Reverted: an unused engine has no view of the cluster. Writes to open files then waited for an absent metadata service (I25), and with a known size, read-ahead dereferenced the missing view. The engines must share one view first. |
| The servers sleep until 8 ms after their previous poll | 5.64 against 6.25 s/GB, in consecutive runs. It delays every request and the disk's completions, so the commit's delay replaces it. |
| `SCHED_BATCH` for the servers, or for only their loops or disk threads | Reads cost 10 to 16% less in all four comparisons, but 11% more in one with every process; writes did not change. On a saturated host each step of a lone call can then wait for a time slice. `chrt -b` still gives it. |
| Large calls start in batches, within an eighth or a third of their latency | 6% less with an eighth, but no clear gain with a third, so probably noise |
| 24 staged slices for each home instead of 64, admitted 8 at a time | No change in three pairs, but the queues were rarely that deep |
| `MIMALLOC_LARGE_OS_PAGES=1` | Between 7% less and 12% more, with 25 MiB more for each server |
| `fallocate`, `MADV_POPULATE_WRITE` or `MADV_POPULATE_READ` for a shared buffer | 6.3 against 6.1 ms for 4 MiB in a loop. Filling it with `pwrite` took 5.3. |

**My first guess was wrong again:** with a quarter of the context switches and a third of the write calls, the total fell by only a tenth. What remains, as shares of the samples
while the servers slept 4 ms between polls:

| Share | Write | Read |
|---|--:|--:|
| `sendmsg` and `recvmsg`, with two copies | 23% | 21% |
| `pwritev` or `preadv` | 4% | 8% |
| Staging, checksums, hash and XOR | 6% | 3% |
| The ranks, with the faults of their buffers | 12% | 13% |
| Page faults of the mounts | 3% | 7% |
| Index | 9% | 11%, before the cache |
| The mounts' flow logic | 3% | 3% |
| The servers' flow logic, without the store | 7% | 5% |

So one flow for all of a mount's calls to a server could save a part of 10%. It would not save system calls: frames that are ready together already share them, and the calls of one loop start
over 10 ms apart. It was not built. Nor was the hash moved, which is 1% of a write. Data inside the request would remove two of a unit's four messages,
but needs [a second retry protocol](inline-writes.md).

The roofline is above the target. The bare program's 2.9 s/GB has no buffer between rank and mount. That buffer costs two more copies (0.5), and 1.45 s for each GB of new pages, which is 0.36 s/GB
with four calls for each rank. That makes 3.8 before any parity, protocol or index. With one call for each rank on new servers, the first use of memory and log space is 28% of the samples.
