# The main job on 107 machines, after 0.5.0

## Questions

One host cannot answer these. Its cores saturate before 64 disks do, and its round trips take microseconds.

1. Where does the time of each workload go, at 4,000 and 20,000 ranks?
2. Does the restart of 20,000 ranks still collapse, also with a client that is short of CPU time?
3. What limits 100,000 files: etcd, the services, their new limit on users' operations, or the mounts?
4. After the changes for speed: what did they gain with 40 mounts and round trips of 2 ms?

The smallest cluster for them has 64 storage hosts, the width of a file, 3 metadata hosts, and the 40 clients that saturate the disks.

## Method

The machines and the commands are those of [Scale](../docs/scale.md), with default settings. Round trips take 3 ms or more, through tunnels that use the machines' own cores, and processors differ by up to a factor of 2.
The brief's 30 TB would not fit these disks, so the counts of servers, ranks and files are full size, and the bytes are not. The servers had no `--witness-directory` that existed.
`bench/programs/many_files.c` made the 100,000 files. Each figure is one run, and every restart verified every byte on another host.

The **limit** is the user's bytes divided by the 3,200 MiB/s of all disks. A client has finished when it has moved 99.5% of its bytes. Each machine sampled `/proc` four times a second, and the shares are means up to the 90%.
The disks' share is of their cap, and the others are of a machine's two cores. The rest of a machine's time is the kernel's network code, the ranks, and 10 to 16% that the hypervisor withheld.

## Before the changes for speed (851343e0)

| Phase; 4,000 ranks unless stated | Limit, s | Took, s | Half, 90% of clients, s | Call p50, p99, s | Disk bytes for each byte | Disks | Server: product, tunnel, idle | Client: mount, tunnel, idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Checkpoint, a file each, 4 MiB | 25.0 | 29.6 | 25.9, 27.0 | 4.8, 8.2 | 1.06 | 96% | 6, 9, 63% | 11, 12, 49% |
| Restart | 25.0 | 26.7 | 25.2, 25.8 | 4.8, 6.3 | 1.01 | 98% | 9, 10, 56% | 9, 12, 53% |
| Checkpoint, strided, 47,008 bytes | 10.0 | 23.3 | 15.8, 20.6 | 0.07, 0.40 | 1.31 | 63% | 12, 11, 50% | 12, 12, 50% |
| Restart | 10.0 | 13.7 | 11.3, 12.8 | 0.03, 0.48 | 1.08 | 84% | 12, 10, 53% | 14, 13, 41% |
| Checkpoint, a file each, 128 KiB | 10.0 | 21.0 | 15.9, 17.3 | 0.21, 0.69 | 1.56 | 88% | 11, 12, 50% | 16, 15, 38% |
| Restart | 10.0 | 11.1 | 9.9, 10.7 | 0.11, 0.62 | 1.00 | 93% | 10, 10, 60% | 14, 14, 42% |
| Checkpoint, 100,000 files of 128 KiB | 3.9 | 88.2 | 83.9, 86.6 | 0.90, 1.5 | 1.85 | 8% | 4, 3, 79% | 7, 3, 76% |
| Restart | 3.9 | 20.1 | 14.0, 16.3 | 0.43, 0.68 | 1.01 | 24% | 17, 10, 49% | 23, 9, 44% |
| Their removal by `stripeflow rm -r` | | 43.0 | | | | 1% | 7, 1, 87% | 0, 1, 96% |
| Checkpoint, 20,000 ranks, 1 MiB | 43.8 | 53.7 | 48.7, 49.9 | 5.1, 16.4 | 1.08 | 94% | 9, 10, 56% | 15, 13, 40% |
| Restart | 43.8 | 46.6 | 44.5, 45.7 | 5.6, 14.2 | 1.00 | 96% | 15, 10, 53% | 13, 13, 40% |
| Checkpoint, 20,000 ranks, 1 MiB; one mount held to half a core | 43.8 | 50.4 | 48.1, 49.0 | 5.1, 16.6 | 1.08 | 96% | 9, 9, 58% | 14, 13, 42% |
| Restart | 43.8 | 45.4 | 44.6, 45.1 | 5.6, 15.6 | 1.00 | 97% | 15, 10, 53% | 12, 13, 39% |
| Checkpoint, Zipf-sized files, 128 KiB to 8 MiB | 15.0 | 149.8 | 7.5, 11.1 | 0.70, 3.0 | 1.13 | 70% | 6, 7, 68% | 8, 8, 60% |
| Restart | 15.0 | 121.7 | 7.2, 10.9 | 0.64, 3.1 | 1.02 | 71% | 8, 7, 67% | 9, 8, 64% |
| Checkpoint, strided, 47,008 bytes, again | 10.0 | 31.6 | 17.6, 21.5 | 0.07, 0.55 | 1.32 | 60% | 12, 11, 46% | 13, 12, 47% |
| Restart | 10.0 | 13.5 | 10.4, 12.3 | 0.04, 0.34 | 1.08 | 87% | 12, 10, 56% | 13, 13, 44% |

The calls of the 100,000 files are their opens, as the median over the hosts.

- **Large calls wait for the disks,** within 7 to 18% of the limit.
- **The restart of 20,000 ranks no longer collapses.** It took 147 and 177 s with 0.5.0. A mount that was held to half a core ended with the others, and used 9.9 s of CPU time against 10.3 s without the cap. No mount exceeded 1,153 MiB.
  That mount needs only a quarter of a core on average, so the cap was mild. The hypervisors were harsher: they withheld up to 50% of a client's time.
- **The last clients are those from which the hypervisor withheld most,** 46 to 56% for the very last one in each checkpoint of 4,000 or 20,000 equal parts. The disks idle meanwhile. With 20,000 ranks the first rank ends after 0.6 s and the median one after 44, and the slowest call takes 43 s.
- **Strided writes wait for round trips.** Up to the 90%, disks are 60% busy and processors half idle, while a call takes 66 ms. The tail adds 3 and 10 s.
- **The 100,000 files wait for the metadata service.** 35 of the 40 mounts had chosen one service, which used 0.68 cores, and none had chosen the third. The busiest etcd member used 1.2 cores. Each file needed 10.6 lookups of 100 ms, and a create and a rename of 150 ms.
  A rename took 1.7 s in all. Each host's 100 `mkdir` calls in one directory are serial, which leaves about 17 s before the last rank starts. The idle members use 0.15 to 0.32 cores.
- **With Zipf-sized files the last rank has more work:** 11% of all bytes, which it moves alone in synchronous calls at about 37 MiB/s.

## In between (2b03535c)

A second cluster ran the first changes. The 100,000 files took 57 and 71 s, and their removal 22 and 21. Lookups had fallen to 3.6 for each file, but took longer than a create.
etcd's counters showed that two changes which had helped on one host did harm here: one batch at a time, and reads on a follower that lagged. Both [were removed](metadata-reads.md). Strided writes had not improved.

## After the changes (0009df3d)

A third cluster. The rows for small calls and files are the second of the three runs below, which was the best one. Each of those runs began on empty servers, except the first of the new code.

| Phase; 4,000 ranks unless stated | Limit, s | Took, s | Half, 90% of clients, s | Call p50, p99, s | Disk bytes for each byte | Disks | Server: product, tunnel, idle | Client: mount, tunnel, idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Checkpoint, a file each, 4 MiB | 25.0 | 27.9 | 26.6, 27.3 | 5.1, 7.0 | 1.05 | 96% | 5, 7, 66% | 11, 10, 55% |
| Restart | 25.0 | 26.8 | 24.9, 25.2 | 4.8, 6.2 | 1.00 | 99% | 9, 9, 63% | 8, 10, 55% |
| Checkpoint, 20,000 ranks, 1 MiB | 43.8 | 50.1 | 47.3, 48.6 | 6.6, 7.8 | 1.08 | 97% | 9, 8, 62% | 13, 10, 47% |
| Restart | 43.8 | 47.8 | 45.8, 46.7 | 5.9, 9.7 | 1.00 | 94% | 15, 9, 57% | 10, 10, 43% |
| Checkpoint, strided, 47,008 bytes | 10.0 | 29.2 | 19.8, 22.6 | 0.09, 0.43 | 1.59 | 69% | 10, 8, 52% | 10, 9, 58% |
| Restart | 10.0 | 13.2 | 11.2, 12.4 | 0.03, 0.48 | 1.07 | 86% | 12, 9, 58% | 13, 12, 46% |
| Checkpoint, a file each, 128 KiB | 10.0 | 23.5 | 16.1, 16.8 | 0.21, 0.70 | 1.58 | 91% | 10, 11, 51% | 15, 15, 43% |
| Restart | 10.0 | 11.5 | 10.2, 10.6 | 0.10, 0.81 | 1.01 | 94% | 10, 10, 60% | 13, 12, 47% |
| Checkpoint, 100,000 files of 128 KiB | 3.9 | 36.4 | 29.8, 32.4 | 0.40, 0.78 | 1.76 | 21% | 6, 5, 72% | 12, 5, 70% |
| Restart | 3.9 | 16.9 | 10.0, 11.2 | 0.27, 0.49 | 1.01 | 34% | 17, 8, 53% | 22, 8, 48% |
| Their removal by `stripeflow rm -r` | | 11.1 | | | | 1% | 8, 1, 84% | 0, 1, 95% |

Release 0.5.0 (7fcd0282) and the new code alternated on those machines. Cells are seconds in the order of the runs.

| Workload | 0.5.0: last client | Median client | New: last client | Median client | Target |
|---|---|---|---|---|--:|
| 100,000 files: write | 77, 99, 78 | 71, 95, 67 | 55, 36, 47 | 39, 30, 28 | 15 |
| Read | 23, 29, 30 | 14, 15, 16 | 22, 17, 26 | 10, 10, 9 | |
| `stripeflow rm -r` | 57, 47, 57 | | 16, 11, 11 | | 10 |
| Strided: write | 32, 30, 55 | 18, 20, 20 | 41, 29, 46 | 17, 20, 20 | 16.7 |
| Read | 15, 15, 22 | 10, 12, 11 | 16, 13, 20 | 10, 11, 11 | 11.8 |
| 128 KiB: write | 22, 34, 44 | 16, 16, 15 | 28, 24, 30 | 16, 16, 16 | 16.1 |
| Read | 11, 16, 13 | 10, 10, 10 | 12, 12, 15 | 10, 10, 10 | |

**Only the target for 20,000 ranks is met,** with 87 and 92% of raw in one run. Their slowest call fell from 43 to 12 s, and their slowest open is still 8 s. Small writes did not gain. The Zipf-sized files and faults were not run again.

Three mounts on each client compared [two changes of the strided path](packets-of-small-writes.md), in three alternating runs on reused space:

| Mount | Last client, s | Median client, s | Disk bytes for each byte |
|---|---|---|---|
| With both | 34.2, 35.5, 39.1 | 17.6, 17.3, 16.8 | 1.28 to 1.29 |
| Without the common start of writes | 36.1, 35.1, 38.6 | 18.3, 17.2, 17.8 | 1.26 to 1.28 |
| Also without the larger batches | 34.3, 37.6, 39.6 | 17.8, 17.5, 16.8 | 1.31 to 1.32 |

Neither shortens the job here. Both stay: the batches save 3% of the disks' bytes, and the common start helped a starved client on one host. The latter is the first mechanism to remove if it causes trouble.

## What stands in the way

| Workload | Obstacle | Measurement |
|---|---|---|
| 100,000 files | Calls queue for etcd, which still stores about ten keys for each file. A design with fewer was not built. | The busiest member uses 1.7 to 1.8 cores, while disks are 21% busy and clients 62 to 70% idle. A file needs 2.8 lookups of about 100 ms, and two commits of 75 ms. |
| | A host's 100 `mkdir` calls are serial commits. | At 75 ms each, they take about 7 s of the median client's 28 to 30. |
| Small writes, up to the 90% | A call is three durable steps in sequence, and each waits for its slowest server. | It takes 70 to 90 ms, while disks are 55 to 69% busy and processors half idle. |
| | Space that was never written costs the file system's journal. | 1.58 bytes for each byte, against 1.28 on reused space. |
| All tails | The hypervisor withholds 41 to 69% of the last client's CPU time. Its mount and tunnel get about a quarter of the machine, so an order of waiters cannot help it. | The last strided client ends 7 to 20 s after the 90%. |

## One host

32 idle cores, Linux 6.18, and the workloads of [Calls and names](../docs/performance.md#calls-and-names), in three alternating runs of 7fcd0282 and 7a21ce64. Other tenants slowed the second run of the new code.

| Figure | 0.5.0 | New |
|---|---|---|
| 4 MiB calls: write, % of raw | 87.7, 90.2, 89.7 | 89.7, 89.1, 89.7 |
| Strided: write | 61.8, 51.8, 49.1 | 52.9, 28.6, 54.9 |
| Strided: read | 91.2, 88.6, 91.2 | 84.2, 53.1, 86.9 |
| 128 jobs, `write` of 128 KiB | 62.4, 61.7, 59.5 | **36.3, 32.7, 35.8** |
| A lone write of 4 KiB, ms | 1.35, 1.25, 1.37 | 1.35, 1.43, 1.45 |
| Creates a second | 637, 613, 655 | 648, 627, 613 |
| Reads | 858, 1,049, 1,030 | 1,564, 1,553, 1,609 |
| `ls -l` | 489, 555, 585 | 1,001, 1,075, 1,243 |
| `rm -r` | 199, 219, 235 | 217, 194, 214 |
| In memory, 4 MiB: write, MiB/s | 4,203, 4,288, 4,423 | 4,112, 3,926, 4,088 |
| Read | 6,025, 6,131, 6,199 | 5,685, 5,703, 5,681 |

The other rows stayed within 10% or the old range.

**The bold row is a cost of async I/O,** which is the default on that kernel, and was off on all but about one of the machines. With c25cc686 there, in alternating runs:

| Mount | 128 KiB writes, % | Strided write | Strided read |
|---|---|---|---|
| Default | 35.2, 41.7, 32.0 | 46.8, 52.7, 25.2 | 54.8, 85.5, 56.4 |
| `--no-async-io` | 61.5, 61.3, 61.7 | 61.1, 53.0, 55.9 | 92.0, 89.8, 91.2 |

[The cause](bugs/shared-poll-starts-threads.md) was found and fixed later. Our first guess was wrong: the fix for [the order of a thread's writes](bugs/libaio-writes-reordered.md): a reader with a write or an ioctl waits until all requests with lower ids have been read. On Linux 7.3 with `--async-io`, one run each gave 57% with it and 64% before.
Waiting only for the same thread's writes after that (c25cc686) gained nothing measurable, so the wait for missing ids remains the suspect. The fix stays, since it ends a wrong result. Its measurement on 7.3 had shown only 1 to 9%.

Against the [baseline](baseline.md), through the C API: 256 processes on 16 disks of 100 MiB/s, Linux 7.3, an idle host, three alternating runs, MiB/s.

| Workload | 6ada131: write | Read | 0009df3d: write | Read |
|---|---|---|---|---|
| 4 MiB calls, 6 GiB | 1,327, 1,370, 1,382 | 1,360, 1,453, 1,455 | 1,394, 1,379, 1,435 | 1,607, 1,608, 1,608 |
| Strided, 1 GiB | 754, 753, 776 | 776, 822, 831 | 735, 689, 647 | 1,480, 1,544, 1,555 |

A first attempt filled the disks to 99%. Release 0.5.0 completed that twice, while 851343e0 and each later build got `ENOSPC` on one server. [A later fix](bugs/repair-makes-neighbors-slow-and-others-full.md) ended that in the simulator.
