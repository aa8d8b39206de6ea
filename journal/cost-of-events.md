# The cost of events at 1,000 servers

## Problem

Reading the code suggested that a deletion, a view change and a power loss cost each server an amount that grows with the cluster.
`tests/simulation/scale/measure_scale.cc` counts it in the simulator, with 8 servers to a domain. The simulator charges no CPU time, so counts and
bytes are the evidence, and simulated times are not. All figures are from one seed. "Before" is commit `37527a0b`.

## A checkpoint's deletion

Two checkpoints of 40 files for each server exist, and one is deleted. The roofline is one read of each event and of each remaining record by
each of the two services: about 60 MiB at 1,000 servers.

| Servers | Read from etcd before, MiB | After | Received by each server before, KiB | After |
|--:|--:|--:|--:|--:|
| 64 | 89 | 5.9 | 826 | 178 |
| 256 | 1,234 | 31 | 934 | 210 |
| 1,000 | 16,846 | 392 | 1,092 | 296 |

**Listings.** Each server listed the remaining files to raise its watermark, and the service filtered them after reading etcd.

| Option | Result |
|---|---|
| An index key for each server and file | 67 more keys in each create. Not built. |
| One stored list for each floor | Serves only the watermark, not rebuilds, and is new state for a restore to handle. Not built. |
| **Cached pages, checked against the `file_range` markers** | Chosen. Every change of a record already rewrites its marker, so one small read proves a page current. |

An incomplete list deletes live files, so a page is used only if its markers and the restore key are *equal* to etcd's, or if its load began after the call. "Not newer"
would trust a page that was read from a rolled-back etcd. The collector also names the end of its interval, so creates above the floor invalidate nothing, and asks for no layouts.

**Events.** We expected the listings to be all of it. With the cached pages alone, deleting the only checkpoint of 256 servers read 159 MiB, against 151 before. A burst of more than 1,024 events emptied the
cached tail of the event log, and each server then read every event by itself: 3,231 MiB at 1,000 servers. The tail now follows a burst, and keeps up to 64 MiB for a minute.

The result is still six times the roofline. From reading, the reason is that each window of the tail reads all unsorted events again, and the simulated client deletes 40,000 files
before the first are sorted. That depends on the rate of deletions, not on the number of servers. It was not profiled.

## View changes

A reply has only the servers that changed since the caller's revision. That is exact only if this service has loaded that very revision: between two of its loads, a
change can be made and undone. Any other caller gets the whole view. An acting owner drops its cache only for the files of a server that has restarted.

| One server restarts: KiB received by each server | 64 | 256 | 1,000 |
|---|--:|--:|--:|
| Before | 44 | 72 | 234 |
| With updates and [pools](placement-pools.md) | not run | 45 | 79 |
| Also with the filter below, whose lookups add bytes | 37 | 78 | 91 |

What remains is mostly the membership snapshot for restores. Each server still fetches it whole, about 100 KiB at 1,000 servers, after a change and once a minute.

## An idle second

We expected three transactions for each heartbeat. The rounds of heartbeats had already removed that: 74, 78 and 78 transactions a second at the three sizes before, and 77, 80 and 81 now. Nothing was changed.

## A power loss on all servers

Two files of 256 KiB for each server; from the start until all servers are healthy.

| Segments and KiB received by each server | 64 | 256 | 1,000 |
|---|--:|--:|--:|
| Before | 1,191; 762 | 3,510; 2,373 | Stopped after 30 CPU minutes |
| Pools alone | | 3,517; 2,355 | 3,454; 2,812 |
| Also, peers list only the requester's files | 1,173; 766 | 3,533; 1,098 | 3,407; 1,601 |

The cost now follows the pool, which has 250 servers at both larger sizes. It is three times the segments of 64 servers, so **a limit of twice that is missed**: a server still connects to each
peer of its pool for its position, a check, a scan and a version. A peer also still reads all its recent files from its index for each requester, and looks up each layout once. Pools of 128 would
about halve the segments, and double the parity on hosts of 8 disks.
