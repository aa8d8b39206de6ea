# Figures of release 0.2.0

The two pages of figures as they stood at 8d4489b. They mix five commits and busy machines, which is why they left the manual.
They remain the only record of the benchmarks that were not repeated for 0.3.0, and of the comparison with OrangeFS.

## Performance

Each target, its figure on one host, and its distance from the hardware's limit. [Scale](#scale) has
the figures on separate machines (B11).

| Benchmark | Figure | Missed |
|---|---|---|
| [B1](#checkpoint-and-restart-b1) 16 disks | Write 85 to 91% of raw with parity, 93 to 96% without; restart 94 to 96% | Array restart with another process count (54 to 66%); five `none` writes, by up to 1.6 points |
| [B2](#small-cluster-b2) 8 disks | 1 MiB writes 95 to 97% of raw; strided 86% on flash, 39% on the array | Strided writes on flash, and in some runs on the array |
| [B3](#one-server-b3) One server | Write 2.8 GB/s; with 4,000 processes 2.0 | Write rate and CPU time with 64 processes |
| [B4](#one-client-b4) One client | Write 1.9 to 4.3 GB/s, read 4.1 to 5.7 | Writes, except 256 MiB calls with `none` |
| [B5](#overload-b5) Overload | 96% of the cap in 245 MiB | |
| [B6](#scale-model-b6) 64 disks, 4,000 processes | Write 95% of raw, restart 92% | The worst restart (89.6%) |
| [B7](#stragglers-and-faults-b7-b8) A slow disk | Array: write 84% of healthy, restart 94% | That write; small calls, three slow disks, a starved CPU |
| [B9](#steady-state-b9) Steady state | The worst checkpoint is within 1% of the first | |
| [B10](#interfaces-b10) Interfaces | On B1, at least 91% of the C API (mount) and 95% (preload) | One client's 16 MiB writes with preload (93%) |

### Method

```sh
sudo bench/run-suite results          # B1 to B10; or name some, such as B1 B7
sudo bench/run-suite results --mount /mnt/other other --fsync-per-write    # any file system
```

The suite writes a table and plots. The kernel caps its disks: *flash* limits bandwidth, and *array* also
allows only 4 operations for each MiB/s. *Raw* is what fio gets from all disks at once before the workloads, and the
*parity ceiling* is what remains of it after parity. Time runs from the first open to the last acknowledgement.
Data is incompressible and new in each run. A restart reads another rank's data with cold caches and
verifies every byte.

The host is a 32-core AMD EPYC virtual machine with Debian 12, with clients and servers on loopback. The capped
disks' images are in memory (`SCRATCH_DIRECTORY=/dev/shm`). A *quiet* machine ran nothing else; on a *busy* one,
CPU-bound figures are lower and vary more.

Unless stated otherwise, figures are from `bench/run-suite OUT Bn` on commit 01f6f00 and a quiet machine, and rates are
MiB/s as the median (worst) of 3 runs. *Latency* is a call's p50 / p99 / maximum, *CPU* is the servers' seconds per GB,
*RSS* is the largest server's peak in MiB, and *disk bytes* are per user byte. Maxima and RSS are the highest of all
runs, and the rest are medians. Figures marked *3fb354d* (that commit or an earlier build) or *0.1.0* were not measured again.

### Checkpoint and restart (B1)

16 disks of 100 MiB/s, 256 processes, 8 GiB. Raw is 1,623 to 1,628, slightly above the caps' sum of 1,600.

The write target is 95% of the parity ceiling: 84% of raw with 1 MiB calls, 88% with 16 MiB, and 95% with `none`.

| Redundancy | Calls | Files | Write, flash | Of raw | Write, array | Of raw | Disk bytes | Result |
|---|---|---|--:|--:|--:|--:|--:|---|
| parity | 1 MiB | one each | 1,393 (1,391) | 85.7% | 1,393 (1,376) | 85.7% | 1.130 | met |
| | | shared | 1,388 (1,363) | 85.4% | 1,392 (1,390) | 85.7% | 1.130 | met |
| | 16 MiB | one each | 1,473 (1,452) | 90.6% | 1,470 (1,438) | 90.5% | 1.074 | met |
| | | shared | 1,472 (1,453) | 90.6% | 1,453 (1,436) | 89.4% | 1.074 | met |
| `none` | 1 MiB | one each | 1,521 (1,515) | 93.7% | 1,521 (1,508) | 93.4% | 1.004 | missed |
| | | shared | 1,559 (1,521) | 96.0% | 1,541 (1,537) | 94.7% | 1.003 | array missed |
| | 16 MiB | one each | 1,553 (1,543) | 95.6% | 1,523 (1,491) | 93.6% | 1.002 | array missed |
| | | shared | 1,544 (1,539) | 95.1% | 1,543 (1,533) | 94.8% | 1.002 | array missed |

Every `none` median reaches 95% of the caps' sum. The restart target is 95% of raw on flash and 85% on the array.

| Redundancy | Calls | Files | Restart, flash | Of raw | Restart, array | Of raw | Result |
|---|---|---|--:|--:|--:|--:|---|
| parity | 1 MiB | one each | 1,550 (1,548) | 95.3% | 1,546 (1,529) | 95.1% | met |
| | | one each, 192 readers | 1,596 (1,594) | 98.1% | 1,073 (1,034) | 66.0% | array missed |
| | | one each, 96 readers (1 run) | 1,597 | 98.3% | 878 | 54.0% | array missed |
| | | shared | 1,549 (1,549) | 95.2% | 1,528 (1,506) | 94.0% | met |
| | 16 MiB | one each | 1,551 (1,547) | 95.3% | 1,548 (1,548) | 95.3% | met |
| | | shared | 1,550 (1,545) | 95.3% | 1,551 (1,549) | 95.4% | met |
| `none` | 1 MiB | one each | 1,549 (1,546) | 95.3% | 1,548 (1,536) | 95.4% | met |
| | | one each, 192 readers | 1,591 (1,560) | 97.8% | 961 (927) | 59.2% | array missed |
| | | one each, 96 readers (1 run) | 1,598 | 98.4% | 908 | 55.8% | array missed |
| | | shared | 1,547 (1,545) | 95.1% | 1,548 (1,546) | 95.4% | met |
| | 16 MiB | one each | 1,552 (1,528) | 95.4% | 1,550 (1,549) | 95.5% | met |
| | | shared | 1,549 (1,549) | 95.3% | 1,560 (1,546) | 96.1% | met |

These misses are the log's main cost: each call leaves one 64 KiB unit on a server, and readers in another order
share few disk operations. The calculated roofline for 192 readers is 63% without help from the cache. Larger calls or
`--stripe-size 512KiB` avoid it. See `journal/read-prefetch.md`.

| Array, a file for each process | Write s | Latency, ms | CPU | RSS | Restart s | Latency, ms | CPU | RSS |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| parity, 1 MiB | 5.9 | 193 / 310 / 377 | 3.5 | 53 | 5.3 | 168 / 377 / 507 | 2.9 | 69 |
| The same, 192 readers | | | | | 7.6 | 105 / 906 / 1,176 | 3.4 | 164 |
| parity, 16 MiB | 5.6 | 2,416 / 3,221 / 3,380 | 1.8 | 96 | 5.3 | 2,114 / 2,684 / 2,764 | 1.6 | 72 |
| `none`, 1 MiB | 5.4 | 176 / 302 / 470 | 3.1 | 50 | 5.3 | 147 / 369 / 537 | 3.0 | 63 |
| `none`, 16 MiB | 5.4 | 2,147 / 3,221 / 3,412 | 1.3 | 91 | 5.3 | 2,215 / 2,751 / 2,767 | 1.7 | 73 |

### Small cluster (B2)

8 disks of 100 MiB/s (raw 814), 64 processes, a new cluster, `none`. Strided calls write 47,008 bytes to one shared file.

| Workload | Target | Write | Roofline | Latency, ms | CPU | RSS | Disk bytes | Restart | Result |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Array, 1 MiB | 728 | 793 (773) | 814 | 94 / 113 / 158 | 1.6 | 39 | 1.00 | 800 (796) | met |
| Flash, 1 MiB | 756 | 775 (774) | 814 | 92 / 117 / 185 | 1.6 | 39 | 1.00 | 797 (797) | met |
| Array, strided | 310 | 320 (315) | 400 | 7 / 51 / 193 | 5.8 | 47 | 1.98 | 626 (626) | met, but not reliably |
| Flash, strided | 724 | 704 (701) | 730 | 3 / 24 / 59 | 5.9 | 42 | 1.02 | 754 (748) | missed |
| Flash, strided, parity | 362 | 381 (376) | 447 | 6 / 38 / 99 | 11.4 | 43 | 1.86 | 640 (637) | met, but behind OrangeFS below |

On flash, each small commit costs about 19 KiB of headers and ext4 journal. On the array, the log writes zeros ahead of
small commits until it reuses segments: that halves their operations and doubles their bytes. The zeros do not always
start: the three runs of the next section gave 316, 220 and 166, with 1.98, 1.57 and 1.20 disk bytes. See `journal/batch-policy.md`.

### Against OrangeFS

OrangeFS (commit f4854f7) with alt-aio, `TroveSyncData yes`, 64 KiB strips, 256 KiB flow buffers (1 MiB for B3) and
metadata in memory, driven by `stripeflow bench` through its client library, alternately with Stripeflow (48b9bad, `none`)
on the same disks. OrangeFS's array runs move 1 GiB (1 MiB calls) and 256 MiB (strided).

| Workload | Stripeflow write | OrangeFS write | Ratio | Target | Stripeflow read | OrangeFS read |
|---|--:|--:|--:|---|--:|--:|
| Flash, 1 MiB | 792 (776) | 723 (722) | 1.1 | ahead: met | 809 (808) | 807 (805) |
| Flash, strided | 698 (697) | 526 (523) | 1.3 | 2: missed | 771 (770) | 794 (790) |
| Array, 1 MiB | 778 (777) | 117 (117) | 6.6 | 4: met | 808 (807) | 405 (403) |
| Array, strided | 220 (166) | 28 (25) | 7.9 | 10: missed | 661 (658) | 84 (68) |
| B3, 64 processes, 4 GiB, 5 runs | 2,392 (1,712) | 510 (279) | | | 2,698 (1,273) | 1,075 (615) |

OrangeFS is ahead on strided reads from flash, and its strided writes there are ahead of Stripeflow's with parity (381).

With IOR on the same kind of host, OrangeFS has reached 1.86 GB/s in B3, and array reads of 789 (1 MiB) and 766 (strided,
ahead of Stripeflow). This setup did not reproduce those figures, so its B3 row and array reads support no ratio.

### One server (B3)

An uncapped virtual disk, `none`, 8 GiB. fio ran before each run: it wrote 3.97 GB/s (3.71 to 5.22) and read 4.70
(4.68 to 5.43).

| Workload | Phase | Target, GB/s | GB/s | Of raw | Latency, ms | CPU | RSS | Result |
|---|---|---|--:|--:|--:|--:|--:|---|
| 64 processes, 1 MiB | Write | 3.1 or 90% of raw; CPU 0.45 | 2.81 (2.76) | 71% | 23 / 45 / 117 | 0.58 (0.64) | 104 | both missed |
| | Read | | 3.38 (2.97) | 72% | 18 / 39 / 109 | 0.88 (1.00) | 114 | |
| 4,000 processes, 64 KiB | Write | 1.56 | 1.97 (1.95) | 50% | 115 / 352 / 498 | 1.87 (1.87) | 115 | met |
| | Read | 1.56 | 2.13 (1.75) | 45% | 107 / 428 / 718 | 2.00 (2.18) | 191 | met |

Disk bytes are 1.002. `experiments/receive_roofline`, which only receives, checksums and writes, reaches 3.23 GB/s at
0.30 CPU s/GB. With a simulated disk the server takes 6.4 GB/s, so the first row's limit is the disk path; why this disk is
slower for the server than for fio is not known. See `journal/server-cpu.md`.

With 4,000 processes a server uses about four cores. On an oversubscribed host that row fell as low as 0.8 GB/s (3fb354d).

### One client (B4)

One process with default settings, 16 servers on memory-backed storage, 8 GiB. The target is 3,052 MiB/s (3.2 GB/s).

| Redundancy, calls | Write | Latency, ms | Read | Latency, ms | Client CPU s/GB: write, read | Result |
|---|--:|--:|--:|--:|--:|---|
| parity, 16 MiB | 1,823 (1,755) | 7.0 / 25 / 45 | 3,865 (3,781) | 4.0 / 5.8 / 12 | 1.36, 1.16 | write missed (60%) |
| parity, 256 MiB | 2,894 (2,881) | 84 / 124 / 124 | 5,259 (5,212) | 47 / 70 / 76 | 1.37, 1.32 | write missed (95%) |
| `none`, 16 MiB | 2,382 (2,324) | 5.1 / 23 / 41 | 3,979 (3,964) | 3.9 / 5.5 / 11 | 1.12, 1.13 | write missed (78%) |
| `none`, 256 MiB | 4,055 (4,044) | 59 / 99 / 103 | 5,391 (5,172) | 46 / 67 / 71 | 1.02, 1.31 | met |

Each run has a new cluster. On storage that has been written once (`bench/run-suite OUT threads`), 48b9bad
writes 2,906 (2,848) and 4,353 (4,258) MiB/s with parity, measured with two cores busy. The target allows 5.2 ms for a 16 MiB write, which needs two
transfers and commits in sequence, data and parity. See `journal/client-threads.md`.

### Overload (B5)

Commit 48b9bad with `--ring-depth 8` (the default is 16), busy machine, 1 run: 2,000 processes with 1 MiB calls on one disk
capped at 100 MiB/s. In each phase 400 of the processes are also stopped for at least 8 s. A full queue takes 20 s to drain.

| Figure | Target | Measured | Result |
|---|--:|--:|---|
| Peak server RSS, MiB | 512 | 245 | met |
| Server socket memory, largest sample, MiB | | 4 | |
| Percent of the cap: write, read | 95 | 96.3, 95.6 | met |
| Slowest call, s | none starved | 21.5 | met |

Command: `experiments/server_tuning/overload.sh build/bin/stripeflow /var/tmp/b5 CAPPED_DISK 400`.

### Scale model (B6)

64 flash disks of 25 MiB/s, 4,000 processes, 4 MiB calls, 32,000 MiB. The target is 90% of raw.

| Redundancy | Phase | MiB/s | Raw | Of raw | Latency, s | CPU | RSS | Disk bytes | Result |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| parity | Write | 1,487 (1,441) | 1,564 | 95.1% (92.1%) | 8.5 / 12.1 / 14.7 | 8.5 | 110 | 1.037 | met |
| | Restart | 1,453 (1,408) | 1,571 | 92.5% (89.6%) | 8.9 / 12.3 / 14.4 | 8.1 | 146 | | met; the worst run missed |
| `none`, 1 run | Write | 1,538 | 1,589 | 96.8% | 8.6 / 10.5 / 11.3 | 7.8 | 101 | 1.003 | met |
| | Restart | 1,546 | 1,591 | 97.2% | 8.2 / 10.5 / 11.2 | 7.6 | 110 | | met |

### Stragglers and faults (B7, B8)

One disk or link drops to a tenth 3 s after the launch; 4 MiB calls, parity. Targets: write 85% of healthy on
16 servers and 90% on 64; restart 70%. A slow restart follows a healthy write. One run unless
stated, with the workloads of `bench/run-suite OUT B7 stragglers64` shortened to 15 s phases
(`STRAGGLER_SECONDS=15`). Latencies are p99 and maximum, in seconds.

| 16 array disks of 50 MiB/s (raw 814), 256 processes | Write MiB/s | Latency | Restart MiB/s | Latency | Result |
|---|--:|--:|--:|--:|---|
| Healthy | 722 | 2.1, 2.2 | 787 | 1.5, 1.6 | |
| Slow disk | 607 (84%) | 2.7, 3.0 | 737 (94%) | 2.1, 2.5 | write missed |

On flash disks and a busy machine, 48b9bad wrote 597 and read 714 with a slow disk; its healthy phases varied from 612 to 720.
Unless stated, the rest of this section is from 3fb354d on a busy machine.

| 16 flash disks of 50 MiB/s, 256 processes | Write MiB/s | Latency | Restart MiB/s | Latency | Result |
|---|--:|--:|--:|--:|---|
| Healthy | 731 | 1.8, 2.2 | 792 | 1.5, 1.6 | |
| Slow disk | 681 (93%) | 2.8, 3.3 | 735 (93%) | 2.0, 2.4 | met |
| The same, 11 s phases; median of 3 (worst 633, 732) | 644 (88%) | 3.2, 3.8 | 735 (93%) | 2.0, 2.5 | met |
| Shared file | 674 (92%) | 2.6, 2.8 | 744 (94%) | 2.1, 2.4 | met |
| Preload library, 13 s phases | 663 (91%) | 1.7, 1.9 | 727 (92%) | 1.9, 1.9 | met |
| `none`, 12 s phases | 715 (90% of raw) | 3.0, 3.2 | | | met |
| Slow from the start | 661 (90%) | 2.0, 2.1 | 733 (93%) | 1.7, 1.8 | met |
| Slow for 5 s | 708 (97%) | 2.4, 3.8 | 771 (97%) | 2.0, 2.7 | met |
| Slow for 5 s, avoidance off | 583 (80%) | 6.0, 6.6 | 614 (78%) | 5.8, 6.1 | |
| Slow link | 691 (94%) | 2.4, 2.7 | 713 (90%) | 3.6, 3.9 | met |
| Array, `none`, 1 MiB calls, 10 s phases | 401 (53%) | 1.2, 1.3 | | | missed |
| A tenth of the server's CPU time, 5 s phases | 109 (15%) | 13.7, 15.6 | 181 (23%) | 11.8, 12.1 | detected, but little gain |

| 64 disks of 20 MiB/s, 1,000 processes | Write MiB/s | Latency | Restart MiB/s | Latency | Result |
|---|--:|--:|--:|--:|---|
| Healthy | 1,171 | 5.4, 6.4 | 1,264 | 5.2, 6.3 | |
| One slow disk | 1,143 (98%) | 5.0, 6.8 | 1,216 (96%) | 4.8, 5.9 | met |
| Three slow disks | 1,035 (88%) | 7.1, 8.6 | about 70 (6%), stopped early | | missed: two of them share a parity group |

![Write throughput over time](images/straggler-0.2.0.png)

`cluster status` named a slow disk after 0.6 to 1.4 s, and a slow link after 0.9 s (write) and 2.6 s (restart).
Avoidance costs a healthy cluster nothing measurable: in 3 alternating runs the medians were 729 against 728 MiB/s
(write) and 794 against 789 (restart). With a disk slow throughout, 16 processes wrote 573 to 628 MiB/s with handoff,
65 without, 65 with deeper windows, and 640 with that server left out of new files (`bench/run-suite OUT rivals`).

| B8, 16 disks; 48b9bad, busy machine | Write | Restart | Result |
|---|---|---|---|
| A server is killed and started 5 s later | 12.3 s against 6.5 s; slowest call 8.7 s | 10.5 s against 7.0 s; slowest call 8.1 s | met; no call failed |

With a server paused, calls that miss it keep 106% (parity) and 96% (`none`) of their throughput and at most 1.02
times their p99 (`build/tests/bin/isolation_benchmark`; 0.1.0, 1 run each). [Scale](#scale) has stragglers on separate machines.

### Network faults (B8)

`bench/run-suite OUT network_faults`; 3fb354d, busy machine, 1 run each. With every connection attempt delayed by 3 to
12 s, or the clients cut off for 4 to 27 s, no call fails, and a phase ends at most 1.1 s later than healthy plus
the fault. B8 allows 5 s.

### Steady state (B9)

16 flash disks of 100 MiB/s (raw 1,626) with parity, 256 processes, 4 MiB calls. Ten rotating checkpoints of 4 GiB fill
the disks to 80%, with no pause after a deletion. One run; the target is the worst checkpoint within 10% of the first.

| First | Median | Worst | Median of raw | Latency, ms | CPU | RSS | Disk bytes | Result |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1,438 | 1,444 | 1,431 | 89% | 621 / 1,107 / 1,476 | 7.3 | 170 | 1.083 | met |

Alongside, 16 Zipf-skewed readers get 1,089 MiB/s (worst 1,024). The kernel caps reads and writes separately, so they
take none of the writers' bandwidth, as they would on a real disk.

| Index entries | Recovery after a crash | Peak RSS while writing |
|---|---|---|
| 7 to 71 million, ten steps | 0.04 to 1.3 s, no trend | 188 to 244 MiB, no trend |

Measured with `store_benchmark DIRECTORY write --index-only` on 3fb354d and a busy machine; see `journal/steady-state.md`.

### Interfaces (B10)

16 servers with parity, MiB/s as write / read, 1 run each. The preload library's target is 95% of the C API, and the
mount's is 80% on B1 with a file for each process. Both meet them on that workload; its C API figures are B1's medians.

| Profile, calls | C API | Mount | Percent | Preload | Percent |
|---|---|---|---|---|---|
| Flash, 1 MiB | 1,393 / 1,550 | 1,381 / 1,590 | 99 / 103 | 1,382 / 1,505 | 99 / 97 |
| Flash, 16 MiB | 1,473 / 1,551 | 1,380 / 1,587 | 94 / 102 | 1,470 / 1,592 | 100 / 103 |
| Array, 1 MiB | 1,393 / 1,546 | 1,320 / 1,452 | 95 / 94 | 1,340 / 1,470 | 96 / 95 |
| Array, 16 MiB | 1,470 / 1,548 | 1,333 / 1,477 | 91 / 95 | 1,469 / 1,588 | 100 / 103 |

B4's single process, with 4 GiB:

| Calls | C API | Mount | Mount, [16 MiB requests](../docs/mount.md#large-calls) | Preload | Percent | Result |
|---|---|---|---|---|---|---|
| 16 MiB | 2,143 / 3,889 | 311 / 804 | 881 / 1,679 | 1,986 / 3,795 | 93 / 98 | write missed |
| 256 MiB | 3,153 / 4,923 | not run | not run | 3,055 / 5,273 | 97 / 107 | met |

The rest of this section is from 3fb354d at a load average of 80 to 190, so it shows large differences only.

| Shared file, 128 processes, 4 GiB | C API | Mount | Preload | Result |
|---|---|---|---|---|
| Flash, 1 MiB | 880 / 1,523 | 826 / 1,426 | 897 / 1,339 | read missed |
| Flash, 16 MiB | 1,324 / 1,595 | 644 / 1,411 | 1,446 / 1,522 | met |
| Array, 1 MiB | 1,314 / 1,396 | 1,252 / 1,381 | 1,254 / 1,087 | read missed |
| Array, 16 MiB | 1,309 / 1,561 | 1,156 / 1,336 | 1,463 / 1,545 | met |

Files of 4 KiB through the mount, one process (066feab, quiet machine): `tar -x` 65, `ls -l` 171, `cat` 122 and `rm -r` 178 a second.
`bench/compare-interfaces` measures these, small calls and write-behind.

### Few ranks

`bench/run-suite OUT few_ranks`: synchronous processes, 16 flash disks of 100 MiB/s (1,600 in all), parity; 3fb354d, quiet
machine, 1 run. Cells are MiB/s on loopback / with a round trip of 2 ms.

| Processes | Write, 1 MiB | Write, 16 MiB | Read, 1 MiB | Read, 16 MiB |
|---|---|---|---|---|
| 1 | 249 / 79 | 1,395 / 864 | 735 / 254 | 1,597 / 1,556 |
| 16 | 1,288 / 1,030 | 1,494 / 1,480 | 1,514 / 1,494 | 1,595 / 1,586 |
| 64 | 1,377 / 1,342 | 1,474 / 1,444 | 1,597 / 1,587 | 1,595 / 1,577 |

A write with parity takes four round trips and two commits, and a read one round trip. At 2 ms, 64 MiB in
flight keep these disks busy and 16 MiB do not.

### Cost of parity

`bench/run-suite OUT parity`; quiet machine, 16 servers on memory-backed storage, loopback, 1 run each, on
version 0.1.0. Cells are parity / `none`. `journal/parity-cost.md` has later CPU times on a busy machine.

| Processes, pattern, call | Parity bytes | Write MiB/s | Write p50 ms | Client CPU s/GB | Read p50 ms |
|---|---|---|---|---|---|
| 1, 8 KiB | 100% | 6.8 / 16.0 | 1.15 / 0.46 | 43 / 17 | 0.33 / 0.30 |
| 1, 47,008 B | 82% | 33 / 48 | 1.34 / 0.97 | 9.3 / 5.5 | 0.59 / 0.46 |
| 1, 1 MiB | 13% | 345 / 439 | 2.8 / 2.2 | 1.8 / 1.5 | 1.2 / 1.2 |
| 16, strided, 47,008 B | 82% | 307 / 410 | 2.2 / 1.7 | 11.2 / 6.9 | 0.82 / 0.82 |
| 16, file per process, 1 MiB | 13% | 2,515 / 2,871 | 6.0 / 5.1 | 2.1 / 2.0 | 3.2 / 4.3 |
| 16, shared, 1 MiB | 13% | 2,517 / 2,562 | 5.9 / 5.8 | 2.1 / 2.1 | 3.3 / 3.6 |
| 16, file per process, 16 MiB | 9% | 4,731 / 4,849 | 44 / 41 | 1.6 / 1.5 | 29 / 33 |

### Rebuild and catch-up

These figures are from 3fb354d on a busy machine. `bench/measure-rebuild OUT 8 array --processes 256` writes a
4 GiB checkpoint to 8 disks capped at 100 MiB/s, and empties one. The times are in the server's log, from
its start, for 512 MiB. Each peer reads its whole log, of which the rebuild needs seven eighths, so the
roofline is 87 MiB/s; it approaches the disk's cap with more servers.

| Disks | Rebuild after the catch-up, median | Worst | Of the roofline | `healthy` after | Runs |
|---|---|---|---|---|---|
| Array (400 IOPS) | 80 MiB/s | 78 MiB/s | 91% | 7.6 to 8.3 s | 3 |
| Flash | 78 MiB/s | 76 MiB/s | 89% | 7.5 to 8.2 s | 3 |

| `bench/measure-reprotection OUT ...`, 6 servers in memory | `healthy` after | Runs |
|---|---|---|
| `old-file`: one server killed after a small write to an old file of a million fragments | 0.28 to 0.48 s | 3 |
| `overwrites`: all servers killed under continuous random overwrites | 3.7 to 4.3 s | 3 |

A crash shortly after a checkpoint still has every server scan that checkpoint's index entries.

The rest of this section is from version 0.1.0. On 8 disks at 100 MiB/s, a checkpoint wrote 683 MiB/s alone (worst 655) and 653 MiB/s during a
rebuild (worst 647), in three alternating runs.

| Killed with SIGKILL, disks in memory | Files | Answers reads after | `healthy` after | Runs |
|---|---|---|---|---|
| 1 server of 64 | 4,000 | 0.43 s (worst 0.50) | 8.5 s (worst 8.7) | 3 |
| All 64 servers | 4,000 | 7.7 s | 19 s | 1 |
| All 1,000 servers | 256 | 28 s | 31 s | 1 |

The last two rows give the slowest server, with all servers sharing the one machine.

### Disk bytes per user byte

4 MiB calls from 256 processes on 64 disks capped at 25 MiB/s: the sum of
`disk_written_bytes` in `stripeflow cluster status --json`, divided by the 4 GiB written. The target
is at most 1.05, and data with its parity takes 1.031. [B6](#scale-model-b6) meets it with 1.037. The figures below are from 3fb354d.

| Condition | Median | Worst | Runs | Target |
|---|---|---|---|---|
| Quiet machine | 1.037 | 1.038 | 3 | Met |
| Busy machine, whose clients lack CPU | 1.051 | | 1 | Missed |

The excess is the header and padding of small batches, so it falls as the disks fill their batches.

After 20 rounds of random unaligned overwrites on 5 servers, used space settles within a few seconds
at 1.03 times the live data and its parity, and at 1.01 with `none`. The target of 1.3 is met.

### Metadata and file tools

`experiments/metadata/measure.sh build/bin/stripeflow 50000`, on 3fb354d and a quiet machine, with
4 servers, parity, one etcd member and all data on tmpfs. Paths are four directories deep. An etcd
round trip takes about 1 ms there; a real disk adds its flush to each change.

| Workload | Median of 3 | Worst |
|---|---|---|
| One `stat` (one round trip) | 1.0 ms | 1.0 ms |
| One `mkdir` (two round trips) | 1.9 ms | 2.0 ms |
| Slowest of 4,000 creates from 4,000 processes | 0.38 s | 0.44 s |
| `cp -r` of 50,000 files of 1 KiB | 12.9 s | 13.5 s |
| `ls`, `ls -l`, `rm -r` of them | 0.50 s, 4.3 s, 11.2 s | 0.51 s, 5.0 s, 12.9 s |

## Scale

The checkpoint on separate machines (B11), and a sizing for 30 TB in under 300 s. Figures on one host
are in [Performance](#performance).

### Hardware and method

| Role | Virtual machines | Notes |
|---|---|---|
| Storage | 64, with 2 cores | ext4; each disk capped at 100 MiB/s, so raw is 6,400 MiB/s |
| Metadata | 3, with 2 cores | etcd and `stripeflow meta` |
| Clients | 250, with 1 core | 16 processes each |

Round trips take 2 ms. Traffic crosses tunnels that use the machines' own cores, and processors differ
by up to a factor of 2. The tunnels delay the first packets after 30 s of silence. One of the three checkpoints
on 64 servers began on such tunnels, and wrote 5,791 MiB/s.

To repeat a run, [install](../docs/installation.md) the cluster and have your launcher start this on every
client host, with its own index. Then cut the power of every storage server, start them again, and
run it with `--phase read`. Each process reads and verifies the data of a process on another host.

```sh
stripeflow bench --processes 4000 --transfer-size 4MiB --total-size 320000MiB --phase write \
  --pattern file-per-process --hosts 250 --host-index "$INDEX" --coordinator client0:7600 --json
```

### Measured

Default settings, with parity. The target is 90% of raw. No call failed, and every restart verified every byte.

#### 32 servers

Commit 01f6f00: 2,000 processes on 64 client hosts, 156 GiB; raw is 3,200 MiB/s, and parity limits a write to 96%.

| Phase | MiB/s | Of raw | Slowest call, s | Result |
|---|--:|--:|--:|---|
| Checkpoint, file per process; two runs | 2,536; 2,700 | 79%; 84% | 5.4 | missed |
| Restart, begun as the servers start after a power loss | 3,004 | 94% | 3.8 | met |
| Checkpoint, shared file; a server's machine is destroyed at peak and replaced a minute later | 1,423 | 44% | 61.6 | The write waits for the replacement. |
| Its restart, during the rebuild | 1,689 | 53% | 27.9 | |

In the first row the median process finished after 52 s, and the last after 59 and 63 s; the first run held 95% of raw
until that tail. One client host had over three times the others' median of stolen CPU time, which probably caused it.

#### 64 servers

312.5 GiB; parity limits a write to 97%. These runs precede the current commit pacing and catch-up: those marked (*) are
from commit 05e39dc, and the others from a build with two more small fixes.

| Phase | Runs | Median MiB/s | Worst | Of raw | Slowest call, s | Result |
|---|--:|--:|--:|--:|--:|---|
| Checkpoint, file per process | 1 | 5,924 | | 92.6% | 4.6 | met |
| The same with `--avoid-stragglers=false` (*) | 1 | 5,983 | | 93.5% | 4.7 | |
| Checkpoint, file per process (*) | 3 | 5,696 | 5,485 | 89.0% | 8.8 | missed |
| Checkpoint, shared file (*) | 1 | 5,805 | | 90.7% | 5.0 | met |
| Restart during re-protection, file per process (*) | 2 | 5,478 | 5,335 | 85.6% | 9.3 | missed |
| Restart during re-protection, shared file (*) | 1 | 5,697 | | 89.0% | 8.5 | missed |
| Restart during the catch-up, file per process | 1 | 4,111 | | 64.2% | 30.1 | missed |

A checkpoint loses most in its first 5 s, in which 256,000 connections are opened, and its last 4 s. After a power
loss on all servers, reads waited up to 30 s for the catch-up, and then competed with re-protection for the servers' two
cores. Version 0.1.0 restarted at 93 to 94% in six runs; the two versions were not run alternately.

The plot spreads each call's bytes over its duration, so it can briefly exceed the caps.

![Throughput over time](images/scale-0.2.0.png)

#### Scaling

One run each, with 62 processes for each server, 80 MiB for each process, and a power loss before the restart.
These runs, and those with slow servers, used earlier development builds of this version.

| Servers | Raw | Write MiB/s | Of raw | Parity ceiling | Restart MiB/s | Of raw |
|--:|--:|--:|--:|--:|--:|--:|
| 8 | 800 | 680 | 85% | 86% | 794 | 99% |
| 16 | 1,600 | 1,450 | 91% | 93% | 1,583 | 99% |
| 32 | 3,200 | 2,998 | 94% | 96% | 3,151 | 98% |

On one host, `cluster up --servers 1000 --capacity 16MiB --pool-size 4MiB --cache-size 8MiB` takes 3.1 s, and all
1,000 servers are healthy. Their heartbeats use 1.7 cores of etcd and 0.6 of `meta`.

#### Slow servers

One run each. A disk or link drops to a tenth about 10 s into the phase. B7 asks for 90% of the healthy write and 70%
of the healthy restart.

| Servers | Case | Write MiB/s | Restart MiB/s | Result |
|--:|---|--:|--:|---|
| 32 | One disk | 2,884 (96%) | 3,065 (97%) | met |
| 32 | One link | 2,893 (96%) | 2,901 (92%) | met |
| 64 | Shared file; one disk for the first 20 s, then another server's link | 5,843 (99%) | | met |
| 64 | One disk (*); the restart ran during re-protection | 5,366 (94%) | 2,230 (41%) | restart missed |
| 64 | Three disks (*) | about 1,100; stopped | | missed: [one was not detected](../docs/internals/stragglers.md#limits) |

#### Other cases, on version 0.1.0

| Case | Write MiB/s | Read MiB/s | Result |
|---|--:|--:|---|
| A 5 s power loss of one server, then a 5 s partition of another; 250 GiB | 4,188 | 5,410 | 18 s longer than healthy for 10 s of outage; B8 allows 20 s. |
| A server's machine destroyed at peak and replaced about 70 s later; 188 GiB, avoidance off | 1,885 | 4,849 | The write waited for the replacement. The read followed a power loss on every server. |
| 921 client hosts, 988 machines in all | 4,783 | 4,741 | 75% and 74% of raw: missed. The slowest call took 54 s. |
| Caps lifted; 250 GiB, avoidance off | 7,272 | 8,266 | The weakest servers' CPUs were 96 to 98% busy, tunnels included. |

### Projected: 30 TB in under 300 s

Nothing in this section was measured at this rate. The job needs 100 GB/s. The table assumes the 92% of
raw measured above, which includes parity, and 10% of slack for one straggler.

Each of 64 servers must take 1.61 GB/s with parity. One process [reaches that](#one-server-b3) on a quiet host,
with little margin. For the 10% of slack, run two on each host, each with its own disk. Parity then covers the loss
of one disk, not of a whole host.

| Resource | For each of 128 server processes | For each of 64 hosts |
|---|---|---|
| Disk bandwidth, durable | 0.95 GB/s | 1.9 GB/s |
| Disk space, three checkpoints at 80% full | 0.91 TB | 1.8 TB |
| Network | 8 Gbit/s | 25 Gbit/s |
| Cores | 4 | 8 |
| Memory | 0.5 GiB | 2 GiB |

A file uses 64 servers by default, so give one shared file a stripe count of 128.
