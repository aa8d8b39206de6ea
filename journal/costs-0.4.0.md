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

## Other costs

These compare 0.4.0 with 0.3.0. Most figures are from few runs on one busy host, and the [entries of the bugs](README.md#bugs) have their methods.

| What | Cost |
|---|---|
| Each write | It waits for one write to etcd, and with parity for one more round trip and flush. A lone 4 KiB write took 6 to 8 ms instead of 0.9 for the first alone. |
| A metadata outage | With fewer than three live domains, writes wait. With three to five, they wait if a peer has just stopped too. |
| Space | Clients get 58% of 4 domains instead of 65%, 75% of 8 instead of 83%, and 85% of 16 instead of 90%. |
| Write-behind | A write takes a round trip (150 to 210 µs instead of 100 to 120), and waits for a paused server. |
| Mappings | `syncfs`, `sync_file_range`, `POSIX_FADV_DONTNEED` and the `close` of a read-only descriptor no longer write stores back. The mount counts as one level of file system stacking. |
| Locks | Without a lock of its own on the file, a process takes up to 2 s to learn of another mount's shared `fcntl` lock, and 12 s if that mount is dead or paused. |
| Several mounts on one host | While one mount of a host has mapped pages of a file that is open for writing, a small read on its other mounts takes 0.7 ms instead of 13 µs. |
| A mount without `CAP_SYS_ADMIN`, from Linux 6.9 on | Each host's writes to one file run one at a time, except `pwrite` under `run`. |
| A checkpoint through the library | 9% of the write rate and 7% more CPU time, with storage in memory. |
| Asynchronous I/O | The libaio and io_uring calls of one thread run one at a time: 8 to 15 times slower at depth 32. So do the POSIX aio calls of one descriptor, now also under `run`. Where the mount checks io_uring's offsets, a 4 KiB read took 2 to 7 ms instead of 0.3 to 0.6. |
| Under `run` | `dd` takes twice as long, gfortran 1.4 times, and independent strided MPI-IO 3.5 times. Collective MPI-IO is about equal. Each host creates the files of one directory one at a time. |
| A `pread` or `pwrite` of over 128 MiB under `run` | In the main thread of a threaded program that handles SIGTERM, it goes through the kernel: a 256 MiB write took 4.2 s instead of 0.86. |
| The store | A hash for each record takes 10% of the write rate, and 8 to 11% more CPU time. Without parity, each commit has a second flush. An idle server allocates 40 MiB. A fragment takes 13 more bytes. |
| Metadata changes | Each batch waits for a flush on up to four servers. Creates take 1.4 to 1.8 times as long. A waiting client probes its service five times a second. |
| Appends, and writes to pages that another host caches | Two more round trips, and one more. |
| A server's start | Writes resume 0.75 s later. It is `rebuilding` until it has read one block of each segment. After a restart of the metadata services, a stale disk waits until most servers run. After a failover, read-ahead is off until it has caught up. |
| A drain, a return after a rebuild, a restore | Each includes a scrub. A repaired server is `healthy` only once its peers have saved the end of its repair. |
| An open directory | The mount keeps the entries that were read. |
