# Latency of names

## Problem

On an idle host with 64 servers, 64 threads created 452 files a second (target 2,000), and `rm -r` removed 131 (target 500).
Both rates are set by what waits under the kernel's directory lock.

## Serial steps and roofline

| Call | Under the directory's lock, before | Now |
|---|---|---|
| `open` of a new name, write-only | Three FUSE requests, two reads of `/proc`, and a turn of the file's event loop | The same without that turn |
| `open` with `O_CREAT` of an existing name that the kernel has not cached | A call to the service, for each rank | No call; if a rank of this host has just created the file, one call for all ranks |
| `unlink` | A read of etcd, and a commit that competes with the previous file's release | A lookup in the service's cache, and a commit that includes that release |

A trace of 500 creates showed the lock held for 0.3 to 0.5 ms for each, which allows 2,000 to 3,000 a second. But 42 of them committed under the lock:
each new server reported its capacity a second after its start, and each such change of the view outdated all reservations.
In a trace of `rm -r`, the commit took 7.3 ms and the other four requests 0.65 ms. So 500 unlinks a second need a commit, its log position and its witnesses within about 1.5 ms.

## Changes

| Change | Reason |
|---|---|
| All loops of a mount call one service | A change through a second service revoked the first one's cache lease for 10 s. |
| The namespace loop answers a write-only `CREATE` | The file's loop may be busy with data. An open for reading still waits for it, because the kernel opens the backing file under the same lock. |
| A server reports its capacity at its start | See above. A rise of the floor of the file ids still outdates all reservations. |
| The early lookup also answers for an existing file | The `GETATTR` of the permission check looks the name up again outside the lock, and returns `ESTALE` if it has changed (`specs/verified_open.pml`). That request then knows of `O_TRUNC`, and needs no size: four fan-outs remain of five. |
| A release waits up to 10 ms for the next removal, and reads nothing | The service merges the two commits. An earlier attempt at delayed releases [caused `EDQUOT`](metadata-cache.md#what-failed), so an exact quota count now waits for them. |
| A thread that unlinks what it has listed gets its lookups ahead | They fill the service's cache. It doubles the calls of `lookup`, and gains nothing without the cache lease. |

## Results

400 files of 3,901 bytes, 64 servers, three services and three members, built with `-O1`, in alternating runs on 32 cores at a load of 200 to 260.
The rates show only ratios. The counts are for each file, and include the idle cluster's, which weigh more in a slow run. The later build has other changes too.

| | Before | After |
|---|---|---|
| 64 threads create, files a second | 138; 107 | 177; 176 |
| Its reads of etcd | 2.31; 2.48 | 1.57; 1.54 |
| Its writes | 0.89; 0.87 | 0.64; 0.65 |
| 64 threads rewrite with `O_TRUNC`, files a second | 53; 61 | 63; 86 |
| Its CPU time on the servers, ms | 97; 95 | 87; 70 |
| `rm -r` after that, files a second | 39; 51 | 56; 38 |

With only the first two changes and those for unlinks, at a load of 110 to 125, `rm -r` made 1.67 writes for each file instead of 2.60, at 73 files a second in both builds.
Creates were no faster (119 against 140), with capacity reports arriving in both runs. No other change was measured by itself, nor the opens of one shared file. No target was tested.

## Not built

- **Truncates in rounds.** With 64 threads, a truncate causes 9 to 10 calls of `get_file_events` and, in five of six runs, 10 to 12 of `publish_position`.
  The run with one publication for each file cost the servers 37 ms instead of about 90, and the cause of the difference is unknown. In that run, system calls were 40% of their time.
- **A short size lease for small reads.** The first `fstat` of a read-only descriptor could lease the size for a few times its own latency, which leaves two queries of five.
- **Lookups under the shared cache lease, in the mount.** `ls -l` makes 5.4 calls of `lookup` for each file. The service could pass on the rest of its 20 ms.
- **Create, write and rename** makes 9 lookups for each file, and a rename's lookups and commit stay under the lock.

## What remains

Traces of the FUSE requests, with the service's counts for each file:

| Workload | Serial steps | Bound |
|---|---|---|
| Python's `write_bytes` on 64 threads | 2.6 lookups, one reservation, one commit, one size query for its `fstat`, and the write | `fstat` must see another host's write, so a new file cannot skip that query. [Shared lookups](open-storms.md#changes) leave 2.0. |
| `read_bytes` | About 5 lookups, and 5 size queries to 64 servers | 320 answers for each file. At 3,000 files a second, 32 cores have 33 µs for each, on both sides together; on the saturated host they took 140. The profile is flat: of the servers' samples, 30% are system calls and 25% the index. Only a short lease would remove queries. |
| `ls -l` | 4 lookups from the service's cache and one `GETATTR` | Five requests of one thread. A third of the files missed their prefetched size on the saturated host. |
| `rm -r` | One commit, which was 6.1 of 6.6 ms | A transaction, the member's status and the witnesses' flush follow each other, since each needs the result of the one before. |

Renames and unlinks of several threads now [look their names up outside the lock](open-storms.md#changes). One thread gains nothing from that.

An idle cluster of 256 servers used 1.4 to 2.1 cores on that host. About 1.0 is etcd and the services, with 150 transactions a second. With 64 servers they used 0.7, for as many transactions.
A server wakes about 20 times a second, for 1.4 to 4 ms of CPU time in all. On an idle host, 512 servers used 1.7 cores, against a target of 1.5. Nothing was changed for that.
