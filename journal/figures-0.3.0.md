# Figures of release 0.3.0

The one-host figures of release 0.3.0, mostly from commit `ededebb`. They predate the [costs of 0.4.0](costs-0.4.0.md). [Performance](../docs/performance.md) has the current ones.

## Method

```sh
sudo bench/run-suite results checkpoint model_calls    # run-suite --help lists the benchmarks
sudo bench/run-suite results --mount /mnt/other other --fsync-per-write    # any file system
```

The suite writes a table and plots. The kernel caps its disks: *flash* limits bandwidth, and *array* also allows only
4 operations for each MiB/s. *Raw* is what fio gets from all disks at once before the workloads. Time runs from the first
open to the last acknowledgement. Data is incompressible and new in each run. A restart reads another rank's data with
cold caches and verifies every byte.

The hosts are AMD EPYC virtual machines with Debian 12 that ran nothing else, with clients and servers on loopback and
the disks' images in memory. Figures are from commit 8fcb456 unless they name another, with the default settings, so with parity. Rates are in MiB/s.
The benchmarks that are not on this page, and the comparison with OrangeFS, were last run
[on 0.2.0](figures-0.2.0.md).

## Checkpoint and restart

32 cores, 16 disks of 100 MiB/s (raw 1,626), 256 processes; median (worst) of 3 runs. Parity limits a write to 89% of raw
with 1 MiB calls, and to 93% with 16 MiB. *Latency* is a write's p50 / p99 / maximum in ms, *CPU* is the servers' seconds per GB
written, and *RSS* is the largest server's peak in MiB.

| Benchmark | Workload | Write | Of raw | Latency | CPU | RSS | Restart | Of raw |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `checkpoint`: C API, a file each | Flash, 1 MiB | 1,392 (1,351) | 86% | 193 / 294 / 388 | 3.1 | 60 | 1,544 (1,542) | 95% |
| | Flash, 16 MiB | 1,442 (1,436) | 89% | 2,550 / 3,423 / 3,539 | 1.4 | 101 | 1,544 (1,536) | 95% |
| | Array, 16 MiB | 1,424 (1,421) | 88% | 2,483 / 3,355 / 3,392 | 1.2 | 100 | 1,573 (1,487) | 97% |
| `model_calls`: `run`, shared file, flash; commit b397ce9 | 1 MiB | 1,371 (1,370) | 84% | 189 / 294 / 351 | 2.1 | 53 | 1,593 (1,590) | 98% |
| | 1 KiB to 8 MiB | 1,395 (1,349) | 86% | 164 / 302 / 404 | 2.2 | 64 | 1,590 (1,589) | 98% |
| | 47,008 bytes, strided | 822 (798) | 51% | 13 / 31 / 75 | 10.1 | 48 | 1,486 (1,484) | 91% |
| | The same, 64 processes on 8 disks (raw 813) | 447 (428) | 55% | 6.3 / 9.7 / 21 | 9.3 | 47 | 762 (762) | 94% |

In alternating runs, 0.2.0 wrote the two strided rows at 539 (488) and 369 (363). **The last row misses its target of 70%.** Each write waits for
two commits, and on space that was never written each commit also writes the file system's journal. After an earlier checkpoint had been
deleted, the row reached 66% in two runs.

One process under `run` with 1 MiB calls and a round trip of 2 ms (`few_ranks`) takes 11.5 ms (11.8) for a write, against 12.9 on 0.2.0.
**That misses the target of 10 ms.** It reads at 218 MiB/s, against 241.

## Small sequential reads

`bench/measure-small-reads OUT`: one process, 4 servers in memory, beside ext4 with a warm page cache. Commit ededebb on 32 cores, whose virtual CPUs waited 2 to 7 s in all for their host in each run of 40 s;
median (worst) of 3, in ms.

| Program | File | ext4 | Mount | `run` |
|---|---|--:|--:|--:|
| `dd bs=8k` | 256 MiB | 94 | 1,527 (1,711) | 690 (696) |
| `ncks` copy | Classic netCDF, 1 variable, 106 MB | 177 | 1,013 (1,081) | 642 (647) |
| | Classic netCDF, 30 record variables, 101 MB | 178 | 938 (993) | 826 (867) |
| | Compressed netCDF-4, 23 MB | 1,084 | 1,530 (1,647) | 1,168 (1,323) |
| `cdo timmean` | 1 variable | 187 | 641 (754) | 398 (413) |
| | 30 record variables | 161 | 568 (594) | 337 (363) |
| | Compressed | 371 | 507 (540) | 517 (519) |
| xarray `load_dataset` | 1 variable | 79 | 940 (948) | 556 (659) |
| | 30 record variables | 133 | 2,663 (2,807) | 2,240 (2,438) |
| | Compressed | 270 | 389 (441) | 346 (393) |

The `run` column holds only for programs that call `pread`. Those that call `read`, like `dd`, get the figures of the mount.
**`dd` gets 176 MB/s and misses the target of 300.** On an 8-core host it gets 271 to 395, from a file of 128 MiB.
xarray reads one record variable at a time, in strides that the mount does not read ahead.

## Restart of thousands of readers

`RESTART_SERVER_COUNT=3 bench/run-suite OUT restart`: 8 cores, 3 disks of 100 MiB/s (raw 305) with images on the host's disk, no parity,
C API, commit ededebb, one run each. Each of 4,000 writers makes 24 calls with 64 KiB for each server, which is 47 times the
caches. The limit of 400 IOPS appears after the write. The servers keep running, and *RSS* is their peak so far in MiB.

| Disks | Readers | A file each | Of raw | RSS | Shared file | Of raw | RSS | Target |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flash | 4,000 | 270 | 89% | 280 | 267 | 88% | 181 | |
| Flash | 3,040 | 280 | 92% | 280 | 263 | **86%** | 181 | 90% |
| Array, as written | 4,000 | 286 | 94% | 284 | 265 | **87%** | 281 | 90% |
| Array, [rewritten](../docs/internals/disks.md#rewriting-by-file) | 3,040 | 266 | 87% | 291 | 219 | **72%** | 287 | 80% |
| Array, rewritten | 4,000 | 289 | 95% | 303 | 250 | **82%** | 290 | 90% |

**The shared file misses its targets.** The checkpoint took 61 s, and its rewrite reported its end after 111 s of idle time. The slowest call took
11 s with a file each, and 25 s with a shared file.

## Index

`PROCESS_COUNT=200 bench/measure-index OUT 200000 1800000 5000000 7000000 7000000`: 8 cores, one server, fragments of 256 bytes, one run.

| Fragments | Index, MB | Write amplification | Peak RSS, MiB | Start after a crash, s |
|--:|--:|--:|--:|--:|
| 200,000 | 11 | 1.0 | 81 | 0.9 |
| 2 million | 110 | 3.4 | 121 | 0.9 |
| 21 million | 1,159 | 5.2 | 141 | 0.6 |

## One client

`bench/measure-cpu 'api|preload --processes 1 --transfer-size 16MiB --total-size 2GiB'`, and 256 MiB calls for 5 GiB: 32 cores, 16 servers in memory,
commit f46d5c3. Cells are write / read, as the median (worst) of 3 runs that alternated with 0.2.0.

| Calls | Interface | Now | 0.2.0 |
|---|---|---|---|
| 16 MiB | C API | 2,289 (2,216) / 4,061 (3,948) | 1,873 (1,842) / 3,980 (3,969) |
| | `run` | 1,699 (1,698) / 2,640 (2,594) | 2,164 (2,159) / 3,839 (3,749) |
| 256 MiB | C API | 3,808 (3,773) / 6,012 (5,945) | 4,098 (3,815) / 5,814 (5,614) |
| | `run` | 3,307 (3,236) / 4,320 (4,287) | 3,902 (3,769) / 5,722 (5,297) |

Under `run`, one process should keep 90% of the C API's rate. It **misses that**, with 74% / 65% for 16 MiB calls and 87% / 72% for 256 MiB, and it is 15 to 31% slower
than under 0.2.0. Its one thread [copies every byte](one-rank-copies.md) to or from the mount. These figures include an overlap of that copy with the
transfer, which the library [no longer has](exact-calls.md).

## CPU time

Writes under `run` to servers in memory, on the same host and commit; median (worst) of 3 alternating runs. CPU time is in seconds per GB, and that of the ranks
includes generating the data. The *bare program* only generates, checksums, sends and writes.

```sh
export PHASES=write
SERVER_COUNT=64 MOUNT_COUNT=8 MOUNT_OPTIONS='--threads 2' CLUSTER_OPTIONS='--capacity 480MiB' WARM_UP_SIZE=8GiB \
  bench/measure-cpu 'preload --pattern shared --processes 1000 --transfer-size 4MiB --total-size 20GiB'
cmake -S experiments/bare_checkpoint -B build/bare && cmake --build build/bare
build/bare/bare_checkpoint --senders 1000 --rounds 5 --file-size 134217728
SERVER_COUNT=1 MOUNT_COUNT=32 MOUNT_OPTIONS='--threads 1' CLUSTER_OPTIONS='--capacity 8GiB --redundancy none' WARM_UP_SIZE=2GiB \
  bench/measure-cpu 'preload --processes 4000 --transfer-size 64KiB --total-size 6GiB'
```

| Workload | Program | MiB/s | Servers | Mounts | Ranks | All | Of the bare program |
|---|---|--:|--:|--:|--:|--:|--:|
| 64 servers, 1,000 ranks, 4 MiB | Stripeflow | 4,594 (3,777) | 3.35 | 1.45 | 0.60 | 5.39 (6.51) | 1.8x |
| | 0.2.0 | 3,580 (3,349) | 5.66 | 0.14 | 2.08 | 7.84 (8.36) | 2.7x |
| | Bare | 9,295 (9,185) | 1.47 | | 1.44 | 2.93 (2.96) | |
| 1 server, 4,000 ranks, 64 KiB, `none` | Stripeflow | 1,706 (1,551) | 1.56 | 4.00 | 2.42 | 7.98 (8.02) | |
| | 0.2.0 | 1,006 (997) | 2.42 | 0.78 | 6.73 | 9.93 (10.3) | |

**Both miss their targets:** 1.25 times the bare program, and 4 GB/s at 0.9 s/GB for the one server, whose protocol loop is saturated.

The first command with `MOUNT_COUNT=32`, `--threads 1` and `--capacity 640MiB`, on commit 99355d0, with that commit's `bench` for both releases:

| Workload | MiB/s | CPU in all | 0.2.0: MiB/s | CPU in all |
|---|--:|--:|--:|--:|
| 4,000 ranks, 4 MiB, one file, 16,000 MiB | 3,749 (2,207) | 7.31 (12.6) | 2,307 (1,587) | 12.9 (19.0) |
| 512 ranks, `--skewed-files`, 1 KiB to 8 MiB, 8 GiB | 2,723 (2,537) | 12.2 (12.5) | 2,722 (2,650) | 10.3 (10.5) |

**The skewed files miss their target** of twice 0.2.0, and take 18% more CPU time.

## Against earlier commits

The workloads above at commit ededebb, on 32 cores; medians of 3 alternating runs. Pairs are write / read.

| Workload | Now | Compared with | |
|---|--:|--:|---|
| One client, 16 MiB, C API | 2,257 / 4,169 | 1,638 / 912 | 6ada131 |
| The same under `run` | 1,757 / 2,808 | 1,716 / 986 | 6ada131 |
| One client, 256 MiB, C API | 3,675 / 5,845 | 3,271 / 5,313 | 6ada131 |
| The same under `run` | 3,153 / 4,218 | 3,255 / 5,429 | 6ada131 |
| 64 servers in memory, 1,000 ranks: write, and CPU s/GB in all | 4,348 at 5.51 | 3,151 at 8.53 | 6ada131 |
| `checkpoint`, flash, 16 MiB | 1,423 / 1,550 | 1,471 / 1,559 | 0.2.0 |
| `checkpoint`, array, 16 MiB | 1,436 / 1,582 | 1,431 / 1,595 | 0.2.0 |

The flash write is 3% below 0.2.0, whose runs ranged from 1,418 to 1,475. The worst array restart gave 1,495.

## Failover

`FAILOVER_MIB_PER_S=10 bench/run-suite OUT failover`, on commit ededebb: 8 cores, 16 flash disks (raw 158), 128 processes under `run`, 4 MiB
calls, one run each. No call failed. *Later* is the rate from 25 s after the fault. The target is a slowest call at most 20 s
longer than without a fault, and then 90% (write) and 80% (restart), less the lost disks' share and the narrower groups' parity.

| Fault | Slowest call, s | Write, later | Restart, later |
|---|--:|--:|--:|
| None | 4.3 | 145 | 160 |
| A server is killed in the write | 16.8 | 133 | 147 |
| Killed in the restart | 16.5 | | 147 |
| Paused in the write of a shared file | 16.3 | 134 | 147 |
| Its disk hangs in the write | 15.6 | 133 | 147 |
| It is cut off from clients and servers, but not from the metadata service | 16.3 | 135 | 147 |
| It has a tenth of its CPU (target: 85%) | 17.0 | 133 | 147 |
| It reboots in the write, and is down for 15 s | 16.1 | 133 | 160 |
| A second server is killed after the first one's rebuild (commit bdc76a6) | 13.0 | | 117 |
| None, with the disks as 4 hosts | 5.4 | 115 | 157 |
| One of those hosts dies in the write | **26.6** | 77 | 110 |

![Write throughput across each fault, which starts at 6 s](images/failover-0.3.0.png)

The plot spreads each call's bytes over its duration, so it exceeds the caps briefly, and does not fall to zero while calls wait.

With 1 MiB calls on 8 arrays of 40 MiB/s and 160 IOPS (raw 319; `FILTER=array FAILOVER_SERVER_COUNT=8 FAILOVER_MIB_PER_S=40 FAILOVER_SECONDS=45`),
one array at a tenth of its speed leaves 88% of the write rate (232 of 264) and **72%** of the restart (115 of 159); the target is 85%.
Arrays of 10 MiB/s and 40 IOPS write only 47 of 158 MiB/s even when healthy, because their commits stay too small.

| Recovery, on commit bdc76a6 with 8 cores and the disks in memory | Seconds |
|---|---|
| First read after a server is killed, lease included; the target is 15. `CAPACITY=9GiB ROW_COUNT=64 bench/measure-first-read OUT 4 1100000` | 13.1, 13.7 |
| First read after all 64 servers are killed, from their start. `bench/measure-many-files OUT 64 4000` | 7.8, 8.4, 8.0 |

The first row has 1.1 million fragments on each of 4 servers. That gives each survivor as many descriptors to visit as 20 million on each of 64, which was not run.

## Rebuild

`REBUILD_SECONDS=10 bench/run-suite OUT rebuild`, on commit ededebb: 8 cores, 16 disks of 25 MiB/s, 128 processes; median (worst) of
3 runs. One server is killed, and its data is [rebuilt](../docs/internals/failover.md#rebuild-and-return) on the idle survivors. The rate counts that
data and not its parity. The target is 90% of one disk's rate.

| Checkpoint | MiB/s | Of one disk |
|---|--:|--:|
| 4 MiB calls | 24.7 (24.5) | 99% |
| The same in a shared file | 24.0 (23.8) | 96% |
| 16 MiB calls, whose groups span all disks | 19.4 (19.4) | **78%** |
| 4 MiB calls on arrays, where each random read takes an operation | 9.6 (9.4) | **38%** |

A checkpoint during the rebuild writes 331 (325) MiB/s, which is 93% of the 357 without a fault; the target is 90%. With disks of
100 MiB/s on 32 cores (commit 421bb0a), 16 servers rebuild 100 (100) MiB/s, and 64 servers **78** (74) with 24 cores busy.

## Reusing a checkpoint's name

`bench/measure-rotation OUT SERVERS FRAGMENTS truncate overwrite remove`: commit b397ce9, 8 cores, one shared file. Cells are the next checkpoint's
seconds, as the median (worst) of 3. The target is 1.1 times the time on fresh space, which **an overwrite in place misses where the
CPU is the bottleneck**. The busiest server's CPU time is at most 1.4 times the median.

| Servers and chunks | Fragments on each | Full | Fresh space | After `rm` | After `O_TRUNC` | Overwritten in place |
|---|--:|--:|--:|--:|--:|--:|
| 16 disks of 10 MiB/s, 64 KiB, 32 processes | 1,000 | 80% | 9.9 (10.2) | 8.3 (9.8) | 8.8 (9.9) | 8.7 (9.7) |
| 16 disks of 40 MiB/s, 64 KiB, 256 processes | 10,000 | 88% | 18.5 (18.7) | 18.2 (18.8) | 18.5 (19.1) | 20.3 (23.1) |
| 64 in memory, 4 KiB, 64 processes | 5,000 | 84% | 7.0 (8.7) | 6.1 (6.7) | 6.8 (7.3) | 24.3 (25.7) |
| The same | 50,000 | 84% | 67 (81) | 71 (87) | 70 (83) | 265 (322) |

The first two rows set `CHUNK_KIB=64 ROW_COUNT=1`, `DISK_MIB_PER_S` and `PROCESS_COUNT`, and `CAPACITY` sets how full the disks are.
An overwrite needs free space for several times the calls in flight: with the first row's disks 96% full, it took 25 to 42 s.

## Scrub and re-protection

`bench/measure-repair-cpu OUT SERVERS FRAGMENTS STEP`: 8 cores, disks in memory, one shared file of 4 KiB chunks.

| `scrub` with `ROW_COUNT` of 64 or 256: CPU µs for each fragment | 20,000 fragments on each server | 200,000 | 2,000,000 |
|---|--:|--:|--:|
| 4 servers with parity, median of 3 | 74 | 75 | Not run |
| 1 server without parity, one run | 74 | 68 | 68 |

| `reprotection`, 16 servers, median of 3 | Until protected | Of that, after the rebuild | CPU s in that part: median, busiest server |
|--:|--:|--:|--:|
| 2,000 fragments on each | 1.0 s | 0.3 s | 0.04, 0.07 |
| 20,000 | 8.0 s | 1.5 s | 0.45, 0.54 |

## History

`bench/measure-history OUT recovery FILES`: 8 cores, 4 servers. Cells are the seconds from the servers' start until a checkpoint has
been read, as the median (worst) of 3. The target is twice a new cluster's time.

| Files deleted before | After a lost disk | After a crash of all servers |
|--:|--:|--:|
| 0 | 0.54 (0.57) | 0.57 (0.63) |
| 100,000 | 0.62 (0.65) | 0.72 (0.88) |
| 1,000,000 | 0.66 (1.02) | 0.81 (1.03) |

`bench/measure-history OUT year 1500`, on 4 cores at about commit 111da62, rotates a checkpoint twice a second, with 375,000 deletions and 75 killed servers.
The times, the index and a server's peak RSS (64 MiB) stay flat. etcd holds the outcomes of the last 3.5 minutes of calls, so its
file grows for that long, to 68 MiB. It has 72 MiB at the end.

![Times and sizes over 1,500 rotations](images/year-0.3.0.png)

## Namespace

Seconds, as the median (worst) of 3, on a virtual machine with 8 cores whose speed varied between the runs. These figures do not include the
etcd round trip that each batch of changes [waits for](../docs/internals/metadata.md) since commit 6b9f003.

| Workload, with 3 etcd members and 3 services | Small | Ten times as large |
|---|--:|--:|
| 4,000 concurrent creates: `metadata_benchmark --files N --concurrency N` | 0.33 (0.44) | 4.6 (5.8) |
| Their unlinks | 0.75 (1.0) | 10.2 (11.6) |
| `stripeflow mkdir -p` of 100 levels | 0.96 (1.1) | 6.0 (6.3) |
