# What the fixes of 0.4.0 cost a checkpoint

Commits `fe29efb` (0.3.0) and `7548b58` ran alternately on an otherwise idle virtual machine with 32 cores, after one
warm-up each. The servers stored their data in tmpfs, so the runs measure CPU time, not disks.

```sh
stripeflow cluster up --dir /dev/shm/cluster --servers 8 --capacity 4GiB
stripeflow bench --pattern shared --processes 64 --transfer-size 4MiB --total-size 16GiB
```

| | `fe29efb` | `7548b58` | Ratio of the medians |
|---|---|---|--:|
| Write, MiB/s | 3,014; 3,512; 3,870 | 2,825; 3,397; 3,382 | 0.96 |
| Read, MiB/s | 6,881; 7,377; 7,480 | 6,372; 6,953; 7,416 | 0.94 |
| CPU seconds of the whole run | 155; 150; 152 | 162; 160; 158 | 1.05 |
| Seconds, with the cluster's start and stop | 14.0; 12.1; 11.7 | 15.3; 14.1; 13.2 | 1.17 |

The new commit was slower in each pair, but both differences in rate are within the spread of the runs. The fixes were
not timed separately here; the store's hash for each record is the likeliest cause.
