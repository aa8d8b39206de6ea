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
