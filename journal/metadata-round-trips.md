# Round trips of a metadata call

## Problem

`tar` through the mount made 48 files a second, and `cp -r` of 50,000 small files took 80 s. The new
metrics of the service showed where the time goes: an etcd transaction takes about 1 ms on an idle
machine and 1.5 ms on a busy one, even a read from one member on tmpfs. A lookup of
`/home/user/run/output/name` made seven of them in sequence: five entries, the file's record and a
directory's times.

The floor is one read for a lookup, and a read and a write for a mutation.

## Options

| Option | Outcome |
|---|---|
| Cache entries, and trust them | It needs invalidation between services that may be paused. [Built later](metadata-cache.md), with a lease. |
| Run a mutation on cached values, and compare them all in its commit | It saves one of two round trips, but one failed comparison makes a whole merged batch run alone. [Added later](mount.md#creates-in-one-directory), only for keys that the service has recently read or written. |
| **Predict the keys, and read them all at once** | Chosen. `PathHints` remembers which id each name had. The operation then runs unchanged on `SnapshotStore`, so every value is read from etcd during the call, and a wrong hint only costs the old round trips. The snapshot is dropped at the first key that it lacks, so reads never go back in time. |
| **More calls at once in the tools** | Chosen: 256 instead of 32 for metadata calls and files up to 512 KiB, and the directories of one depth concurrently. The service merges them. |
| `GOMAXPROCS=1` for etcd | Rejected. See below. |

## Results

`experiments/metadata/measure.sh EXECUTABLE 50000`, on an idle 32-core virtual machine, with 4
servers, parity, one etcd member and all data on tmpfs. The variants ran alternately, three times.
Each run was cut off after 200 s, which is why the slower variants lack some values. Seconds:

| Workload, 4 directories deep | Before | Hints alone | Hints and concurrency |
|---|---|---|---|
| 1,000 `mkdir`, one at a time | 5.52; 5.48; 6.12 | 1.85; 2.20; 2.05 | 1.98; 1.85; 1.91 |
| 1,000 `stat`, one at a time | 5.63; 5.20; 5.45 | 0.95; 1.34; 1.10 | 1.02; 0.96; 1.00 |
| 1,000 `rm -r` of an empty directory, one at a time | 25.6; 25.3; 27.5 | 6.97; 8.59; 8.52 | 7.15; 6.94; 7.38 |
| `cp -r` of 50,000 files of 1 KiB | 93.4; 78.4; 79.7 | 29.1; 33.1; 30.3 | 12.9; 13.5; 12.5 |
| `ls` of them | 0.75; 0.72; 0.59 | 0.52; 0.66; 0.55 | 0.51; 0.49; 0.50 |
| `ls -l` of them | 18.5; 17.6; 15.4 | 7.41; 9.98; 9.45 | 4.26; 4.97; 3.97 |
| `rm -r` of them | 39.0; 35.8 | 19.2; 20.6 | 10.3; 12.9; 11.2 |
| `cp -r` of 5,000 files in 110 directories | 15.4; 15.5 | 4.36 | 1.77; 1.93; 2.06 |
| Slowest of 4,000 creates from 4,000 processes | | | 0.38; 0.37; 0.44 |
| Mount: `tar -x` of 1,000 files | | | 19.3; 17.5; 18.2 |
| Mount: `ls -l` of them | | | 6.56; 5.36; 5.75 |
| Mount: `rm -r` of them | | | 8.08; 7.11; 6.75 |

A serial call is now at the floor: 1 ms for a lookup and 1.9 ms for a create.

The mount gained nothing from the hints in single runs on a busy machine, because it names files by
parent and name, and already had hints of its own. Its cost is the number of calls: for each file,
`tar` made 6 lookups, a create and 3 attribute changes, since the kernel may cache no attribute.
The rows above predate the removal of some of those calls; see [the mount](mount.md).

`cp` of a 2 GiB file took 1.5 to 4.0 s into the cluster and 5.2 to 8.4 s out of it. Both write to new
tmpfs pages of a virtual machine, and the range is too wide to say what limits them.

## Why a round trip takes a millisecond

For one read on the busy machine, etcd used 1.9 ms of CPU time and the service 0.75 ms. About 30% of
the samples of both were in context switches and wake-ups: the request passes through several
goroutines and two threads of ours. Two runs each, 1,500 lookups:

| etcd's environment | Seconds | etcd's CPU seconds |
|---|---|---|
| Default (32 threads) | 2.93; 2.90 | 3.22; 3.02 |
| `GOMAXPROCS=4` | 2.76; 2.90 | 2.71; 2.72 |
| `GOMAXPROCS=2` | 2.57; 2.36 | 2.23; 2.04 |
| `GOMAXPROCS=1` | 1.91; 2.14 | 1.20; 1.32 |
| `GOGC=400` (one run) | 3.03 | 2.90 |

One thread is 30% faster for a lone client, but raft's heartbeats would then share that thread with
large batches. We did not take that risk for a call that is off the data path. Wrong guess: that
garbage collection of etcd's small heap was the cost.

## 1,000 servers

One run on a busy 32-core machine, on tmpfs: `cluster up --servers 1000 --capacity 16MiB --pool-size
4MiB --cache-size 8MiB` took 3.1 s, `cluster status` 0.3 s, `cluster down` 0.7 s, and a restart 6.2 s.
No server lost its liveness. Their heartbeats kept etcd at 1.7 cores and the service at 0.6, because
a batch leaves as soon as the previous one returns. Nothing was changed.

## Creates and unlinks in one directory of a mount

The kernel holds the directory's lock during each of them, so one mount runs them one at a time whatever
the number of processes, and their rate is set by the etcd round trips under that lock. On machines with
2 ms between hosts, removing 1,000 files through one mount took about 100 s.

| Under the lock, for an unlink | Before | Now |
|---|---|---|
| The kernel's lookup | 1 | 1 |
| Its permission check of the directory, whose attributes the last unlink has dropped | 1 | 0: the reply to that unlink has them |
| The mount's own lookup, for the version on which the unlink is conditional | 1 | 0: it keeps what the kernel's lookup found |
| The service's read | 1 | 0: it compares the records that it has just read |
| The commit | 1 | 1 |

A create goes from three to two in the same way. Two changes shorten each round trip: the service calls
etcd's leader instead of any member, and range reads, which take two round trips, no longer share a batch
with lookups. On a machine with a load average of 100 to 170 (three etcd members, about 7 ms for each
transaction, one run each), 1,000 unlinks from 125 threads took 45.0 s before and 18.2 s after. Creates did
not change (16.2 s and 16.8 s), since the other threads' path walks already refreshed the directory.

Not built: answering the kernel's lookup without asking. The request does not say whether the name is the
last component of an `open` with `O_CREAT`, and a wrong `ENOENT` for any other would reach the program.
