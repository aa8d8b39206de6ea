# Size leases and shared rounds for small files

## Problem

A file's size is the largest mark on any of its servers, so each size query goes to all of them. These are the costs for each file with 64 servers, before the changes.
Segments are the TCP segments with data on the servers' sockets, in both directions. One run, on 32 cores at a load of 32 to 37.

| Workload | Size queries | Segments | Servers' CPU, ms | Mount's CPU, ms |
|---|--:|--:|--:|--:|
| `many_files write`: create, write 128 KiB, `fsync`, close, rename | 0 | 33 | 2.3 | 2.4 |
| `many_files read`: open, read past the end, close | 2 | 134 | 4.3 | 3.2 |
| Python's `write_bytes` on 64 threads, which calls `fstat` | 1 | 147 | 6.3 | 3.5 |
| Python's `read_bytes` on 64 threads | 5 | 359 | 10.4 | 6.1 |
| `ls -l`, with prefetch | 1 | 31 | 2.0 | 1.3 |
| `stripeflow rm -r` | 0 | 2 | 1.9 | 0 |

The numbers of queries are from the code. Each answer is one lookup in the index, but that was only 7 to 11% of a server's samples: **the cost is the packet and its wake-up**, about 35 µs.
I had expected the index and its thread to matter, and built no filter for absent files. The same writes through a mount with one event loop took 52 segments instead of 147, because eight loops each sent their own rounds.

So the roofline without a new placement of the marks is one query for each file, in rounds so large that their 128 packets vanish beside the data's.

The reads of a strided restart make no size query worth removing: they took 3.8 segments for each call. A further descriptor of an open file now starts with the size that the first knows, which was not measured.

## Options

| Option | Verdict |
|---|---|
| Answer from the open file's [size watch](size-watches.md) | It misses overwrites, which change the time. And one host could see a new size before another had its notice, so the size could fall between two queries. |
| The [lease of listings](listings.md#size-leases) | A program that reads a file and then rewrites it would wait 250 ms for each. |
| **A lease that the server recalls** | Chosen. |
| **One event loop sends the queries of all** | Chosen. |
| Keep a small file's marks on its first few servers, and ask only those | Not built. It alone removes the fan-out. But mounts of 0.5.0 store marks anywhere, even after `upgrade-format`, and so do rebuilds. Writes would also depend on servers that have none of their bytes. |
| A lease on a range of file ids, so that the `fstat` of a new file needs no query | Not built. The mounts of one service share its ranges, so each would get recalls for the others' writes. |

## Design

**Recalls.** A server sends each holder a recall when it stores a size mark. The writer waits for the answers, which an engine gives at once, or for the end of the term.
A query waits likewise if its answer differs from what the holders have. That keeps sizes from falling between two hosts, and covers truncates, which return on the reply of a query.
`specs/size_lease_recall.pml` models this. It needs format version 9. An older client's lease is the same entry in the server's table, without the recall.

**Shared rounds.** A mount's query joins the event loop that already has queries in progress, up to 32. A lone query stays where it is. The other loop then holds the watch, and forwards its notice.
My first version left that watch in place when the file was opened for writing. The mount's own `ftruncate` then sent it a notice, whose update of the inode waited for the lock of that `ftruncate`: 0.52 s for each call.
The file's own loop now takes the watch over first.

**No task for each server.** A query ran four nested coroutines for each server. The first attempt now uses a callback.

**Spaced rounds.** On 107 machines, with the changes above, one server still received 9,000 segments a second for 8,000 files, and an `open` took 370 ms of which its lookup explained about 110.
Five servers had lost about half of their CPU time to the hypervisor. A query waits for the slowest, while the fast ones got a request for nearly each query.
Rounds are now a quarter of the latest query's latency apart, at most 30 ms. A serial caller does not wait, since its own query took longer than that.

**Deletions.** Every server of a file gets its deletion, and about 60 of 64 have nothing of a small one. They no longer store, scan and remove a key for its purge.

## Results

2,000 files, 64 servers in memory, three alternating runs on one cluster, through mounts of one build with temporary switches. The 32 cores had a load of 100 to 360, and the runs had priority over it.
Counts are for each file. The first row imitates the coroutines with one level more than they had.

| `read_bytes` on 64 threads | Files a second | Segments | Servers' CPU, ms | Mount's CPU, ms |
|---|---|---|---|---|
| No change | 1,066; 1,240; 1,265 | 366; 342; 326 | 9.5; 8.0; 7.8 | 6.1; 5.5; 4.8 |
| No tasks | 1,174; 1,226; 1,550 | 360; 337; 352 | 9.2; 8.6; 6.7 | 5.6; 4.9; 4.1 |
| That and shared rounds | 1,280; 901; 1,497 | 341; 325; 325 | 8.1; 11.4; 6.9 | 5.2; 6.7; 4.2 |
| That and leases | 1,814; 1,905; 2,267 | 120; 122; 121 | 3.6; 3.5; 2.7 | 2.9; 2.7; 2.3 |
| All three | 2,013; 2,089; 2,429 | 33; 23; 23 | 1.9; 1.4; 1.4 | 2.2; 1.9; 1.7 |

| `many_files read`, 100 processes | Files a second | Segments | Servers' CPU, ms | Mount's CPU, ms |
|---|---|---|---|---|
| No change | 1,670; 2,137; 2,997 | 138; 125; 115 | 5.1; 3.7; 2.8 | 3.8; 3.0; 2.1 |
| No tasks, and shared rounds | 2,714; 1,752; 3,145 | 98; 95; 93 | 3.1; 4.3; 2.6 | 2.5; 3.3; 2.0 |
| No tasks, and leases | 2,884; 2,460; 3,664 | 84; 73; 69 | 2.8; 3.0; 2.0 | 2.5; 2.6; 1.6 |
| All three | 3,409; 3,414; 4,067 | 21; 21; 20 | 1.5; 1.2; 1.1 | 1.8; 1.4; 1.4 |

| `write_bytes` on 64 threads | Files a second | Segments | Servers' CPU, ms | Mount's CPU, ms |
|---|---|---|---|---|
| No change | 1,165; 1,083; 1,047 | 140; 141; 142 | 4.5; 4.7; 4.8 | 3.2; 3.4; 3.3 |
| No tasks | 1,210; 1,131; 1,112 | 141; 142; 143 | 4.3; 4.5; 4.7 | 3.0; 3.0; 3.0 |
| That and shared rounds | 1,185; 1,209; 1,213 | 57; 59; 66 | 3.1; 3.2; 3.4 | 2.5; 2.4; 2.3 |

Shared rounds gain little without leases, because the queries of an open file stay on its own loop.

Spaced rounds were measured with `many_files read` through two event loops, at a load of 29. For the stalls, six servers were stopped half of the time, for 40 ms on average. They have not run on machines.

| | Files a second | Segments | Servers' CPU, ms |
|---|---|---|---|
| No stalls, before | 2,251; 3,026; 3,162 | 23; 18; 19 | 2.0; 1.2; 1.1 |
| Spaced | 2,459; 3,283; 3,383 | 20; 19; 17 | 1.3; 1.2; 1.2 |
| Stalls, before | 820; 867; 769 | 37; 38; 40 | 2.3; 2.3; 2.5 |
| Spaced | 957; 896; 869 | 19; 20; 17 | 1.7; 1.9; 1.7 |

The deletion of 8,000 files cost all servers together 1.29, 1.50 and 1.47 ms of CPU time for each file with the purge, and 0.80, 0.84 and 0.83 ms without it. That is 0.13 cores of each server at 10,000 files a second.

## Costs

- A write or truncate within 250 ms of a `stat` or `open` waits for a recall, and for the rest of the term if that host is paused. A size query that would show the change waits as long.
- With every query forced onto another loop, the medians of ten sequences of open, change and close rose by 0 to 5 ms, from 3 to 18 ms, in one run on the loaded host. That includes the recall, and was before the takeover of the watch.
- An open with `O_APPEND` whose query ran on another loop makes a second query.
- Each event loop that requests leases asks for the active format version every 10 s.

## Checks

The simulation's 600 first seeds passed with every size query taking a lease, and with no idle time required for one. So did 90 s of `stripeflow check --call-mix sizes` on two mounts with 47 faults, on such servers.
Before the takeover of the watch, 249 tests of the mount ran with every shareable query forced onto another loop; only the one that counts connections failed.
A mount of 0.5.0 and a new one saw each other's appends and truncates on servers of 0.5.0, on new ones, and after `upgrade-format`.

## What remains

- **`read_bytes` is now near Python's own limit on that host.** The same 64 threads read 3,182 files a second from tmpfs, beside 1,646 and 1,903 from the mount. Eight processes of eight threads read 2,721.
- **`write_bytes` waits for its `open`:** 50 to 58 ms of about 62. Without the `fstat` it created 1,046 and 1,029 files a second, and with it 935 and 1,030.
- **Each `open` of an existing file still waits for the second slowest of its servers.** The stalls of six servers above cut the rate to a quarter. Only another placement of the marks would remove that.
- A file gets no lease if one server misses the round, or if the round takes 250 ms.
