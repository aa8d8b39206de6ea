# Listings and size queries

## Problem

On 64 servers, `ls -l` listed 230 files a second and 64 threads read 678 small files a second. The targets are 2,000 and 3,000.
The time of a listing grew with the square of the directory's size, and `rm -r` removed one name for each commit.

## Profile and roofline

| For each file | Lookups | Size queries, each to 64 servers |
|---|--:|--:|
| `ls -l`: `statx` and `getxattr` each walk the path | 4 | 1 |
| Python's `read_bytes`: `open`, two `fstat`, two reads at the end | 2 | 5 |

These counts are from `strace` and the code. A size query cost the servers about 15 ms of CPU time when it was alone, and 4 ms under load.
With three services, most lookups went to etcd, because only one service could hold the cache lease.

`ls` is serial, so its roofline is five FUSE requests and four round trips to a service, an estimated 0.4 ms. Concurrent reads are bound by CPU time:
3,000 files a second on 32 cores leave 10 ms for each, and they took 30.

## Changes

| Change | How |
|---|---|
| Batches | An engine sends its queries in rounds, with one request for each server. A server leaves out any answer that would wait, and the client asks for that separately. |
| Size leases | See below. |
| Prefetch | The mount follows each thread through its listing, and fetches the files of the next 62 ms. It uses plain lookups, which also fill the service's cache. |
| [A shared cache lease](metadata-cache.md#sharing) | Every service caches while nobody writes. |
| Bounded pages | See below. |
| `stripeflow rm -r` on a mount | An ioctl removes up to 256 names concurrently. The kernel checks nothing for an ioctl, so it needs a real unlink by the same thread in that directory first. |

### Size leases

| Option | Verdict |
|---|---|
| Attribute timeouts in the kernel | Another host's change would be missed. |
| The size watch of open files | It misses overwrites, which change the time, and ends silently with its connection. |
| The read lease | It delays data, but a size mark can follow its data much later, on another server. |
| **A lease that delays the write's return** | Chosen. The mark is stored at once. The writer waits where it already waits for watchers, and so does a query that would show the mark. |

A file needs the lease of all its servers, and 2 s without a change. So listings delay a file's writes by at most 250 ms in 2 s. `specs/size_lease.pml` models this.

### Bounded pages

etcd 3.4 visits every key of a range whatever the limit. The common prefix of a full page is known to hold a page of keys, so later reads end with the longest such prefix.
At its end they try the next prefix of that length. With pages of 32 and 20,000 names, a listing visits each name 7 to 13 times, instead of 312.
Without that second rule it was up to 43 times, and 25,000 and 200,000 real files cost etcd 0.14 and 2.62 s of CPU time. With it they cost 0.13 and 1.75 s, in one run each on a busy machine.
The table below is from before it. The factor still grows with the logarithm of the size. Reading all keys once to find the boundaries would need memory for all of them.

`RangePager` serves directories, the list of files, stored outcomes, the compaction of events, the records of migrations, the scan of a restore, and quota counts.
The other ranges are bounded by the servers, a session's open files or the event horizon, apart from a restore's staged replacements. An `rmdir` that fails visits the directory's names once.

| Names, stored directly in etcd | `os.listdir` | etcd's CPU time | The mount's peak memory |
|--:|--:|--:|--:|
| 125,000 | 1.9 s | 1.3 s | 56 MiB |
| 500,000 | 5.8 s | 3.9 s | 93 MiB |
| 1,000,000 | 15.1 s | 10.6 s | 163 MiB |

### A million real files

Empty files in one directory, created with 2,000 calls in flight, on 8 servers, three services and three members. One run, at a load average of 85 to 150 on 32 cores. Times are cumulative.

| Names | Creates | CPU time of the three members | Of the services | Largest member's peak memory | Largest service's |
|--:|--:|--:|--:|--:|--:|
| 125,000 | 18 s | 44 s | 18 s | 521 MiB | 80 MiB |
| 250,000 | 42 s | 93 s | 38 s | 955 MiB | 80 MiB |
| 500,000 | 96 s | 207 s | 80 s | 1,667 MiB | 95 MiB |
| 1,000,000 | 191 s | 447 s | 159 s | 2,513 MiB | 98 MiB |

Before [failed batches were merged again](open-storms.md#a-failed-batch), the third step alone took 119 s. After the stored outcomes had expired, `os.listdir` took 4.1, 5.8 and 5.6 s for another directory of 125,000 names,
and 48, 67 and 51 s for the million, in alternation: 9 to 12 times as long for 8 times the names. The mount's peak memory was 42 and 149 to 153 MiB.

In an earlier run, `stripeflow rm -r` on the mount removed 64,000 of the million at about 550 a second before I stopped it. The first rise of the [watermark](tombstones.md) then made every server list all its files and give each an entry,
which took 3.4 cores on the eight servers, and a listing took 83 s meanwhile.

## Results

600 files of 3,901 bytes, 64 servers, three services, built with -O1, in two alternating pairs. The 32 cores had a load of 60 to 210, so the rates show only ratios, and
the targets were not tested. CPU times include the idle cluster's, which is about 0.4 cores for the servers.

| | Files a second, before | After | Servers' CPU ms for each file, before | After |
|---|---|---|---|---|
| `ls -l` | 62; 67 | 201; 196 | 17.9; 15.2 | 4.6; 5.5 |
| `du` | 113; 84 | 915; 196 | 14.7; 14.6 | 0.65; 4.7 |
| 64 readers | 332; 198 | 200; 235 | 20.8; 24.6 | 17.1; 15.8 |

In one run each with 1,000 files, `stripeflow rm -r` removed 1,446 a second and `rm -r` 47. The prefetch and the shared lease were not measured separately.

## What failed

- **One request at a time for each server, without rounds.** A query waits for its slowest server, so the others were idle and their batches small:
  17.6 to 21.1 ms of the servers' CPU time for each file read, against 13.8 to 16.3 with rounds.
- **Concurrent reads are no faster.** Eight event loops leave at most eight queries for a batch, and each file still makes five.
  A lease from the first `fstat` would save three. It was not built: with a term of 250 ms, a program that reads a file and then rewrites it would wait that long for each.
  It needs a term that follows the query's latency, and a seal must wait for it.
- Answering `getxattr` with `EOPNOTSUPP` might save the second path walk of `ls -l`. It was not tried, because the kernel would then send every such call to the mount.
