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

## With published log positions

The same method, after each commit began to wait for etcd and each size mark for its parity.

| | `fe29efb` | `a7b9ecb` | Ratio of the medians |
|---|---|---|--:|
| Write, MiB/s | 3,643; 3,884; 4,319 | 3,405; 3,617; 3,203 | 0.88 |
| Read, MiB/s | 8,382; 8,065; 8,353 | 8,437; 8,139; 7,947 | 0.97 |
| CPU seconds of the whole run | 149; 152; 147 | 160; 159; 162 | 1.07 |

The ranges of the write rate do not overlap. Those of the read rate do.

## With wire format 7 and disk format 4

| | `fe29efb` | `591975f` | Ratio of the medians |
|---|---|---|--:|
| Write, MiB/s | 3,615; 3,734; 3,830 | 3,343; 3,173; 3,208 | 0.86 |
| Read, MiB/s | 7,904; 8,082; 8,168 | 8,032; 7,902; 7,879 | 0.98 |
| CPU seconds of the whole run | 154; 152; 152 | 166; 166; 161 | 1.09 |

## With repeated writes and revoked credits

| | `fe29efb` | `f5705f2` | Ratio of the medians |
|---|---|---|--:|
| Write, MiB/s | 3,609; 3,341; 3,216 | 3,028; 3,214; 2,867 | 0.91 |
| Read, MiB/s | 7,616; 6,863; 6,874 | 7,448; 7,707; 6,929 | 1.08 |
| CPU seconds of the whole run | 150; 156; 166 | 167; 163; 184 | 1.07 |

The ranges of the read rate overlap, so it shows no gain.
