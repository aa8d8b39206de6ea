# One server with large calls: CPU time and the disk

## Problem

With 64 processes and 1 MiB calls, one server wrote 2.17 GB/s at 0.80 CPU s/GB. The targets are 3.1 GB/s or 90% of
raw, and 0.45 s/GB. The [bare loop](server-roofline.md) needs 0.27 to 0.31 s/GB.

Unless marked *busy*, figures are medians of 3 alternating runs of 4 GiB on an idle 32-core virtual machine, with the
range. Each table is from another instance of it.

## Where the time went

`perf stat` and `perf record` on a busy machine, the shares with one network thread:

| For each 1 MiB call | Count | Share of the samples |
|---|--:|--:|
| `recvmsg` with the one copy, and CRC32C | 19 | 28% |
| `sendmsg`, mostly for waking the client | 3.1 | 11% |
| `pwritev` and `fdatasync`: wake-ups, extent conversion, page pinning | 0.54 and 0.11 | 22% |
| Index entries | 16, and the file's | 15% |
| Protocol loop: no large function | | 12% |
| `epoll_wait`, `futex` and eventfd writes | 7.6 | 5% |
| First touch of the pool, which already has huge pages | | 4% |

Wake-ups are expensive in a virtual machine: a `sendmsg` of a few bytes took about 30 µs.

## CPU time

Each row adds one change to the row above.

| Variant | GB/s | CPU s/GB | Network | Protocol | Index | Disk | Context switches per GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 2.20 (2.16 to 2.68) | 0.80 (0.77 to 0.80) | 0.46 | 0.16 | 0.07 | 0.08 | 6,100 |
| Batches of 7 MiB instead of 2.5, commits of 16 instead of 8 | 2.23 (2.22 to 2.32) | 0.72 (0.71 to 0.73) | 0.44 | 0.14 | 0.07 | 0.06 | 4,300 |
| One flow of 16 chunks with the size mark, instead of two and a call | 2.51 (2.42 to 2.51) | 0.66 (0.63 to 0.66) | 0.40 | 0.13 | 0.06 | 0.05 | 3,100 |
| One network thread instead of four | 2.35 (2.30 to 2.47) | 0.57 (0.57 to 0.58) | 0.32 | 0.11 | 0.06 | 0.05 | 1,800 |
| No network thread (rejected) | 1.95 (1.73 to 2.02) | 0.54 (0.53 to 0.54) | | 0.39 | 0.07 | 0.05 | 1,000 |

The three changes were adopted in forms that leave other workloads alone:

- Batches grow to 8 MiB only on a disk that is measured at 1 GiB/s or more.
- Only a write without parity that has at most 1 MiB, all for one server, becomes one flow. The ring depth is 16.
- The number of network threads [follows the load](network-threads.md#as-few-threads-as-the-load-needs).

## Result

| | GB/s | CPU s/GB |
|---|--:|--:|
| fio, write; read | 4.10 (4.02 to 4.98); 4.87 (4.49 to 5.40) | |
| Bare loop | 3.23 (2.97 to 3.44) | 0.30 |
| Server, write | 2.37 (2.18 to 3.22) | 0.58 (0.56 to 0.60) |
| The same, with disk calls replaced by sleeps at 20 GB/s | 6.44 (6.28 to 6.69) | 0.65 |
| Server, read, 4 MiB in progress on the disk | 2.64 (2.62 to 2.95) | 0.83 |
| The same, 16 MiB and four network threads | 3.28 (3.10 to 3.45) | 0.87 |
| 4,000 processes with 64 KiB calls, write | 1.83 (1.73 to 1.94) | 1.90 |
| The same, read | 1.79 (1.67 to 2.05) | 2.10 |

**Both write targets are still missed.** Reads with 16 MiB alone gave 3.16 and 3.40 GB/s on another instance, so a fast
disk now gets that much.

fio needs huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) to measure this disk. Without them it wrote
1.5 to 2.3 GB/s, less than the server, which would have "met" 90% of raw.

## Throughput

The server can take 6.4 GB/s, so the limit is the disk path. A program that only writes 1 GiB (6 runs):

| Pattern | GB/s | Flush, ms |
|---|--:|--:|
| Four concurrent writes of 4 MiB, from 64 MiB of buffers | 4.6 (4.3 to 5.4) | |
| with scattered 64 KiB buffers; with 4 KiB headers | 4.5; 4.5 | |
| with a concurrent flush for each 16 MiB | 4.6 | 9.6 |
| Two writes of 8 MiB, with all three, as in the server | 4.4 (4.1 to 5.2) | 5.9 |
| One write of 16 MiB, then its flush | 3.8 (3.6 to 4.6) | 0.3 |

A flush waits behind the queued writes about twice. We guessed that the pool runs empty meanwhile. That was wrong:
shorter flushes gained nothing. fio wrote 4.26 (3.12 to 5.42) GB/s beside these runs.

| Writer | GB/s | Flush, ms |
|---|--:|--:|
| Default | 2.41 (2.27 to 3.13) | 1.6 to 2.6 |
| No writes during a flush | 2.44 (2.40 to 2.82) | 0.5 |
| and the log allocated at once, and a second network thread from 60% | 2.36 (2.05 to 2.44) | 0.4 |
| and commits of 24 MiB | 2.33 (2.01 to 2.38) | 0.5 |
| As the third row, with one batch during a flush | 2.31 (2.19 to 2.38) | 1.4 |
| One batch during a flush, `--chunk-size 256KiB` (2 runs; **0.44 and 0.45 CPU s/GB**) | 2.56, 2.66 | 0.9 |

Four or five concurrent writes gained nothing either. In every variant a write was in progress for 75 to 87% of the time,
and in that time the disk took only about 3.0 GB/s. **Why the virtual disk is slower for the server than for the program above is
not known.** The program leaves the other cores idle, and repeats its data; neither difference was tested.

## Without gain

Busy machine, 2 runs each, with the disk replaced by sleeps:

- mimalloc: 0.50 and 0.56 s/GB, against 0.51 and 0.56.
- With 256 KiB chunks the network thread needs 0.27 s/GB, as with 64 KiB. So frames with several chunks were not built.

What larger chunks save is the protocol loop's and the index's work for each fragment. The default stays 64 KiB,
for [the pool's sake](server-tuning.md), and because a small read loads and verifies a whole fragment.

## A deadlock in the log writer

One variant, with commits of 6 MiB, stopped for good in one run. A flush also covers later batches that are already
written, but their size still counted towards the next commit. That commit was then full while it was empty, so it neither
wrote nor flushed. Early writes hid this, unless the same commit was slow enough to turn them off, as after a disk's stall.
`LogWriterTest.ContinuesAfterASlowCommitThatCoveredLaterBatches` reproduces it with the default settings.
