# The history checker on real processes

## Problem

The simulator replaces the kernel, the file disk, RocksDB, etcd, the threads, the public API and FUSE,
and its oracle was written beside the code. An independent check had to cover those parts, be derived
only from the stated promises, run for 30 minutes, survive killed and paused clients, and run on a
user's cluster without harming it.

## Options

| Question | Option | Result |
|---|---|---|
| When to check | Log every call, check afterwards | Needs the data that was read: 1 to 4 GB a minute here. A digest cannot express "each byte is old or new", and a write of one byte cannot name itself. Not built. |
| | A model in shared memory, updated by the workers | A killed or paused worker would hold its lock. Not built. |
| | **One parent with a thread for each worker** | Chosen. Workers only execute calls, so a kill is just a failed call. Each call's interval widens by a socket round trip, which can hide a violation but never invent one. Read data crosses a socket once more. |
| Time | Clocks | Would allow files shared between hosts, but needs a bound on the skew. Not built: each host checks its own files, and `--keep` and `--verify` carry the expected contents to another host. |
| | **A counter for each file** | Chosen. Exact, and needs no clock. |
| Model | A linearizability search | Too strong, since writes are atomic only per byte, and exponential. |
| | **For each segment, the writes that may be visible** | Chosen. A write expires when an acknowledged one began after it ended. 200,000 random writes leave under 2,000 entries. |
| Partitions | Firewall rules or network namespaces | Need privileges, and affect the host. |
| | **A relay in front of each server** | Chosen. It also delivers blocked bytes after their sender has given up, which is the hard case of promise 2. It cannot cut a server's own connections to its peers. |

A truncate is modelled as a write of zeros up to infinity, and the size as one more register, so one
rule covers bytes, holes and sizes. A second rule was added: once a read has shown which of two
acknowledged concurrent writes won, the other must not return, for example after a rebuild.

## What it found

| Symptom | Cause | Fix |
|---|---|---|
| A server exited during a burst of 400 idle connections with a limit of 200 descriptors. | The accept loop handled `EMFILE`, but RocksDB then could not open a table file, which stops the store. | The listener leaves the highest min(1,024, limit / 2) descriptors free. |
| `fstat` on one mount returned a size from before another mount's acknowledged write: 5 times in about 4,000 size queries. | Each time a truncate was in progress on the same mount. `strace` showed the right size in the mount's reply: Linux 7.3 then reports its cached size instead. | The reply waits for the truncate, and the size is queried again. |
| Permanent `EIO` after one emptied disk, with handoffs. | The rebuilt home had an obsolete location record. Its revocation took the home's own loss for the loss of a parity holder, and marked the file as damaged. | The home does not count. |
| Permanent `EIO` on an intact server, after three disks were emptied in turn. | A dead location record outlived its delegate's repair, and was revoked during the next one. | Only a live record can mark a file. |
| No healthy cluster within 60 s, three times, with 4 KiB chunks on a busy machine. | Protection yields to clients, and its pauses were nested. | One pause for each coordinator. That configuration was not run again. |

The `fstat` fix left a window, which [kernel-size.md](kernel-size.md) closes.

These came from 76 runs of 60 to 90 s on a busy machine, with 684,000 calls, 5,600 faults and 126 GiB
checked; 9 runs failed. No run returned a wrong byte. After both `EIO` fixes, the configuration that
had exposed them passed 10 minutes: 70,688 calls and 423 faults, among them 16 emptied disks.

## Wrong guesses

- The stale size first looked like a lost size mark, or a race on the client's cached size. What
  pointed to the kernel was that the wrong value was always the last size that this mount had
  written, and that the library workers never showed it. Pausing one server, which blocks a truncate
  but not a size query, then reproduced it every time.
- The default mix of all 20 faults found neither `EIO`. Both needed handoffs and lost disks together:
  `--faults slow-server,empty-disk,kill-server --fault-interval 200ms --processes 16` failed in 2 of 3
  runs of a minute. A few faults at a high rate reach states that a broad mix does not.
- Both `EIO` cases appeared only in the last read, once the cluster was idle, because only then does
  a home pull its data back. So the check reads everything twice: during the last repair,
  and after it.

## Making a rare race frequent

The size defect [below](#the-30-minute-runs) took 16 minutes to appear. It needs two whole writes between
the arrivals of a truncate at two servers, and then a size query before the next larger write. A
paused server does not give that order, since it serves the truncate first when it resumes. So the
relays got a `jitter` fault, and the workload a mix of short writes, truncates and size queries.
Runs of at most 30 s against release 0.1.0, on a busy machine:

| Delayed transfers | Truncates | Shared files | Runs that found it | After |
|---|--:|--:|--:|---|
| 10%, log-uniform up to 200 ms | 10% | 12 | 1 of 3 | 11 s |
| 3%, uniform up to 100 ms | 3% | 12 | 1 of 3 | 9 s |
| The same | 3% | **2** | **5 of 6** | 6 to 20 s |

More truncates were the wrong guess: each one hides the result of the previous one. What counts is the
number of writes during one truncate, hence few files. `RandomFaultTest.WritesRaceTruncates` runs the
last row.

## Closing blind spots

| Blind spot | Change |
|---|---|
| A library worker made one call at a time. | Each process serves two sockets on two threads, with one client and shared files. |
| A size could change between two queries, as long as each value was allowed. | Once all calls on a file are acknowledged, the first query fixes the size. |
| A rolled-back disk was always another directory, which registers as a replacement. | Half of them are restored in the same directory, which looks like a crash. |
| No flipped bits | `flip-bits` samples 2,000 offsets of a log. Flipping any of them would force the check to accept `EIO` near failed writes, whose bytes may have no parity, and both `EIO` defects above would then pass. So it flips only words of acknowledged writes. It recognizes them without their offset: times the inverse of the offset's factor, a write's words are consecutive integers. |
| No lost index | `delete-index` |

Still not covered: power loss, flipped bits in headers and in the parity of several members, and
the order of one client's asynchronous writes. The simulator and directed tests have those.

## Reviews of changed tests

| Change | Verdict |
|---|---|
| The simulator accepts `EIO` with flipped bits if a write was unacknowledged when the read *started*. | Sound: the bit can flip and be read before the parity exists. But the rule, before and after, also counted failed writes that had long been overwritten. It now counts only writes that may still be visible. |
| The finish order in `overload_test.cc` may deviate by two pools instead of one. | Weaker. One pool is tested again, with a constant network delay: the deviation was 5 calls in each of 100 seeds, and the limit is 8. |
| The metadata failover tests run serially. | Rejected: it hid a race for ports that a user's clusters have too. Each local cluster now has its own loopback address, and the tests run in parallel. |
| Every repair seed of the simulator gets small disks, and may give `ENOSPC` during faults. | Weaker. Half of them keep large disks and allow none. |
| The simulator's space check tolerates handed-off data and its parity on a full disk. | Stricter than before, when it skipped full disks. |
| The lock test waits until its writer has stopped; the finish order's limit comes from the call size. | Equal: no assertion or limit changes. |

## The 30-minute runs

On one host, on commit 787fcab:

| Run | Minutes | Calls | Faults | GiB checked | Violations |
|---|--:|--:|--:|--:|--:|
| Parity | 30 | 295,472 | 1,164 | 81 | 0 |
| `none` | 30 | 298,868 | 1,316 | 83 | 0 |
| Handoffs and emptied disks | 10 | 70,688 | 423 | 19 | 0 |
| Two mounts (`--seed 13 --servers 4 --mount-count 2 --call-interval 20ms`) | 16 | 95,320 | 652 | 29 | **1, since fixed** |

The violation is a size. A truncate to 6,109,489 ran for 6 s. During it, a write that ends at 6,214,361
returned, and then a write that ends at 6,608,486 began and returned. Afterwards the size was 6,214,361,
which no serial order gives. The likely cause, from the history alone: the truncate took its version from
the first write's last home before that write, and from the second's after it, so only the second mark
was clamped. That proved right, and the versions are now a
[consistent cut](size-marks-and-truncate.md).

On separate machines, commit a2dad9c, 20 hosts checked 15,646 calls for 2 minutes beside a checkpoint of
4,000 processes, with no violation. The faults were a power loss of one server, a partition of a server and
a metadata host, and a power loss of all 64 servers. A 30-minute run on separate machines was started, but
the machines became unavailable before its result could be read.

## Short runs during the work on 0.2.0

113 runs of 60 to 75 s on successive commits, mostly with a few faults at a high rate, made 2,077,269 calls
under 9,919 faults and checked 283 GiB. The 41 with `--call-mix sizes` found no wrong size after the fix. One
run failed: with slow servers and emptied disks, a read timed out for good and a repair never ended, because
a second delegate's copy prevented a revocation. The simulator had found the same message minutes earlier.
With its fix, 16 runs of such mixes passed; before it, 1 of 8 had failed, so that alone proves little.

## Sanitizers and fuzzers

| Commit | ASan and UBSan | TSan | Reports |
|---|---|---|---|
| 62c15a6 | All 672 tests, 400 seeds | All 627 tests, 400 seeds | None. One test that preloads the library could not run, and is now skipped. |
| 68a8039 | About 700 of 874, stopped for the next row | About 690 of 815 | TSan, inside the uninstrumented HTTP library; now suppressed. |
| a53acea | 587, without the mount's tests and most scenarios | 525, without the mount's tests and the scenarios | None |
| 01f6f00 | All 998, of which 25 are skipped | All 924, of which 26 are skipped | None. Under TSan one test waited for the sanitizer's own thread to stop; fixed in 48b9bad. |
| 55002a5 | Only 269: the unit tests of `base`, `protocol`, `redundancy`, `client`, `server` and `net` | Only 177: the same without `net` | None. No test failed or was skipped. |

The tests that preload the library into other programs are skipped under both. The four fuzzers ran for 7
minutes on wire format 2, and the service fuzzer for another 45 CPU minutes, with no failure. Until then that
fuzzer had never named an existing file, since file ids start at the time; it is now given the id.

## The 30-minute runs on 0.2.0

On one busy host, in parallel, on commit 05e39dc, with `--capacity 512MiB`, two threads in each worker
process and all faults. Four small changes to the product came later: the scan's timeout, a slow link's
delay limit, the removal of a prefetch probe, and the examination of a range after its data returns.

| Run | Minutes | Calls | Faults | GiB checked | Violations |
|---|--:|--:|--:|--:|--:|
| Parity (`--seed 11`) | 30 | 195,102 | 1,091 | 55 | **22, since fixed** |
| `none` (`--seed 12`) | 30 | 798,418 | 1,281 | 230 | 0 |
| Two mounts (`--seed 13 --servers 4 --mount-count 2 --call-interval 20ms`) | 18 | 109,455 | 610 | 35 | **2, since fixed** |

No run returned a wrong byte or size. The 22 violations with parity are all `ENOSPC`, for the writes that must
succeed once the faults have stopped. The files hold at most 240 MiB, yet at least two of the six disks of 460 MiB
were full. The first `ENOSPC` came in minute 26, so overwritten data was freed too slowly or not at all; the
cause is not diagnosed. The run ended there, before its second read of all files. The mount run had `ENOSPC`
too. The earlier 30-minute runs had disks of 1 GiB and half the workers.

Restarted without load, that cluster freed almost nothing in 40 s. Every server stayed `rebuilding`, and logged that a file's
protection waits because one disk is full. So a repair seems to need space for parity before it frees any. Next: let
a pass free dead data when it cannot build a group. [full-disks.md](full-disks.md) has the causes and the fix.

### Corruption that a lost index brings back

In minute 16, two reads of acknowledged bytes failed with `EIO`, and `scrub` reported lost data until the
range was overwritten. Each disk fault had waited for a healthy cluster, and each `flip-bits` for a clean scrub.

| Time | Event |
|---|---|
| 50:08 | Bits flip on server 0. The scrub passes. |
| 51:35 | Its index is deleted. The replay ends in an incarnation from before the flips, and it catches up. |
| 51:53 | It is rolled back by a few seconds, and catches up again. |
| 52:53 | The disk of server 2 is emptied. |
| 52:57 | Server 0 logs that a live fragment is lost: "no parity group has the fragment". |
| 53:16 | Bits flip on server 0 again. |
| 54:10 | A read of that fragment fails. |

The same message appeared twice more, each time within 4 s of a deleted index on that server, which had had
flipped bits before. The hypothesis: the old part of the log brings back a fragment whose corrupted copy was
already replaced or freed, so that the scrub never saw it. The catch-up trusts it as stored, and the cluster
counts as healthy with one bad disk. A fix would verify the data that an incomplete replay indexes. Neither
the cause nor the fix is confirmed: two runs of 170 s with only `flip-bits` and `delete-index` passed.
Simulator seed 6089182 on the same commit has similar steps, and replays exactly.

The simulator then showed a cause that fits, and it is [fixed](simulation.md#results-with-both-mixes): the old part of the log
brings back a corrupt original, which won over its missing trimmed copy.
On the fixed code, 150 s of `flip-bits`, `delete-index` and `kill-server` gave 112,541 calls, 24 faults and no violation.

That fix was not enough, and the first hypothesis was right. On 3fb354d the two-mount run lost data again in
minute 13, and a mix of only the four disk faults in minute 4. The second run's logs name one fragment at each
step: a scrub repairs it, which appends a new copy under the same key; an incomplete replay indexes the old
copy; the catch-up finds the key and reports `healthy`; another disk is emptied. The 150 s run had passed
because it lost no second disk.

| Option | Result |
|---|---|
| Verify the data during an incomplete replay | Delays the start by a read of the log, and misses a rollback to a copy from before the repair. Not built. |
| Verify only segments from before the start | The cleaner moves corrupt records into new segments. Not built. |
| Discard a stale disk's contents | They may be the only copy after a second loss. Not built. |
| **Scrub a stale disk as the last step of its repair** | Chosen. It costs one background read of that disk before `healthy`, also after a rollback of seconds. An empty disk and a crash cost nothing. |

The checker had hidden such losses: it repeated a failed scrub, which passes once the workload has overwritten
the range. Any scrub that finds lost data is now a violation. A run also ends with a scrub, deletes its
files, and requires `used_bytes` of 0 on every server.

## Replaced servers

`replace-server` starts a second process for a server id while the first is paused or cut off from the metadata
services, and still reachable by clients. With the lease check removed from the product, 25 s of the usual test
workload passed. Twelve single-threaded clients on one file of 256 KiB found stale bytes at the first replacement, so
`RandomFaultTest.ReplacedServers` uses those.

## The documented promises, on real clusters

Scripts that are not in the repository tried the promises that `check` does not cover.

| Promise | Method | Result |
|---|---|---|
| Locks, appends, exclusive creates, rename, modes, write-behind, `cp`, `reclaim` | Three mounts beside `check`, with all faults: 3 runs, 17 minutes | No violation in 13,546 locked increments, 8,399 appends and 6,103 contested creates |
| Any damage to one disk | Truncated, zeroed, misdirected, missing or older log; older or damaged index; one superblock. Then a scrub and another emptied disk. | 20 of 20 intact |
| Rolling restart, added servers, swapped disks, a lost disk in a full cluster, changed capacity, metric names | Once each | As documented |
| After two lost disks, other ranges are readable and a truncate clears the damage | A mount | **`open` gave `EIO`**, even with `O_TRUNC`. Fixed. |
| Migration loses no write | 3 drains with 24 killed commands or servers | No wrong byte. **A killed command left its copy for good**, and a mount gave `EIO` for `EROFS`. Both fixed. |
| A paused server delays no other call | Overwrites of 1,000 bytes, on disks 80% full | **One waited 9.7 s** for a pass that needed the paused server. Now 0.14 s. Writes still wait up to 15 s on a disk over 3/4 full with more dead than free bytes. |
| The same with `none` | A mount | `open` waits, since it is a size query. Not changed. |

## The final runs on 0.2.0

On one busy host. "Disk faults" are `flip-bits`, `delete-index`, `roll-back-disk` and `empty-disk`.

| Commit | Run | Minutes | Calls | Faults | Violations |
|---|---|--:|--:|--:|--:|
| 3fb354d | Two mounts, seed 13 | 13 | 83,843 | 458 | **1** |
| 3fb354d | Disk faults, seed 21 | 9 | 104,477 | 48 | **5** |
| 3fb354d | Two mounts and the scripts, seed 31 | 9 | 6,498 | 423 | 0 |
| 9428fbe before its rebase | Two mounts, seed 13 | 30 | 227,207 | 1,128 | 0* |
| The same | Disk faults, seed 21 | 20 | 199,559 | 206 | 0 |
| 9428fbe with `replace-server` | That fault and three others, seed 41 | 5 | 14,387 | 515 | 0 |
| e851b1b | Disk faults and handoffs, `version_lifetime` of 10 s, seed 51 | 12 | 83,307 | 904 | 0 |
| 626bd97 | Two mounts, sizes and the scripts, seed 32 | 6 | 59,559 | 274 | 0* |
| 7b8776d | Parity, seed 11 | 30 | 450,451 | 1,076 | 0* |
| 4eab3f3 | Disk faults and restarts on disks of 128 MiB, seed 61 | 10 | 38,559 | 695 | 0 |
| 463f87e | Two mounts, sizes and the scripts, seed 33 | 6 | 42,351 | 271 | 0* |
| 275e42d | Two mounts, seed 14 | 13 | 116,029 | 432 | 0 |
| 275e42d | Disk faults and crashes, seed 22 | 12 | 107,260 | 337 | 0 |
| b88a00a | `none`, seed 12 | 14 | 238,711 | 595 | 0 |
| b88a00a | Two mounts, disks of 256 MiB, seed 15 | 14 | 143,482 | 542 | 0 |
| 52fb2b5 | Two mounts, disks of 256 MiB, seed 16 | 4 | 36,752 | 255 | 0 |

\* The new space check reported one false violation at the very end: the isolation probe's file, and for seed 32
the scripts' files, had not been deleted. In the three clusters that were restarted, deleting them left 0 bytes.
No run in this table from 7b8776d on had an `ENOSPC`.

Five runs of 25 minutes on a26ffac, one of them on 12 machines, made 2.09 million calls; three reported that false violation, and
none another. Five on 01f6f00 were stopped after 20 clean minutes, for a fix that the simulator had called for. They were
[repeated in full](#the-runs-on-48b9bad) on 48b9bad. There the run with only disk faults, whose cluster is
repairing for most of the time, had 43 calls with `ENOSPC`; we did not look for the cause.

## The runs on 48b9bad

Commit 48b9bad, 30 minutes each. The runs on one 4-core host use `--new-cluster DIR --capacity 512MiB`. The 12 machines
(six servers, three metadata hosts, three clients) had power losses, partitions, pauses and emptied disks.

| Run | Calls | Faults | GiB checked | Violations |
|---|--:|--:|--:|--:|
| 12 machines | 503,588 | 102 | 139 | 0 |
| `--seed 11` | 385,088 | 1,132 | 108 | 0 |
| `--seed 12 --redundancy none` | 576,293 | 1,276 | 164 | 0 |
| `--seed 13 --servers 4 --mount-count 2 --call-interval 20ms` | 287,678 | 1,163 | 93 | 0 |
| `--seed 21 --servers 4 --faults flip-bits,delete-index,roll-back-disk,empty-disk` | 558,597 | 144 | 159 | 0 |

The [cause of the `ENOSPC`](full-disks.md#enospc-on-a-server-that-never-restarts) in the last run was found later.

## Short runs during the work on 0.3.0

Commits b1872ef and 08ff1ec, with `--new-cluster`, on one host with a load average of 100 to 280. These runs found no wrong byte, size or name.

| Run | Calls | Faults |
|---|--:|--:|
| Library | 18,166 | 75 |
| Two mounts, `--call-mix sequential` | 227,733 | 65 |
| 8 servers in 4 failure domains | 50,979 | 224 |
| `none`, two mounts, under `run` | 26,263 | 207 |

`--faults migrate-files` did find stale reads on 08ff1ec, in 7 of 24 runs: 6def8f9 had dropped the check for a replaced file
from the read path, and read leases and seeks never had it. With the fix (8fcb456), none of 24 runs had a violation.

## Runs of 30 minutes on 8fcb456

Each `--new-cluster` run had its own 4-core machine and `--capacity 512MiB`. None had a violation. Later commits fix faults that
the simulator found, and did not get such a run.

| Options | Calls | Faults |
|---|--:|--:|
| `--seed 31` | 323,815 | 439 |
| `--seed 32 --redundancy none` | 194,281 | 1,001 |
| `--seed 33 --servers 8 --failure-domains 4` | 296,941 | 403 |
| `--seed 34 --servers 4 --mount-count 2 --call-interval 20ms` | 210,782 | 554 |
| `--seed 35 --servers 8 --failure-domains 4 --mount-count 2 --threads 4`, under `run` | 234,819 | 212 |
| `--seed 36 --servers 5 --faults lose-servers,drain,kill-client,pause-client,slow-server --fault-interval 1s` | 316,733 | 196 |
| `--seed 37 --servers 4`, with the faults of disks, logs, indexes and etcd's disks | 360,392 | 139 |
| `--seed 38 --call-mix sizes --shared-files 2 --threads 8 --processes 4 --fault-interval 1s` | 841,628 | 388 |
| `--seed 39 --call-mix sequential --file-size 1MiB --mount-count 2 --fault-interval 1s` | 4,366,955 | 871 |
| 12 machines: the library, and two mounts under `run`, on each of two clients | 521,067 | 22 |

Seed 36 had 16 `ENOSPC` calls, which were not diagnosed. The 12 machines had power losses, pauses and partitions, then a reboot of each
storage host in turn, and then lost one host with two servers for good. Its rebuild was too slow to allow a second loss. A third client's
machine stopped answering after about 8 minutes for an unknown reason, and its record is lost.

Three more runs on one busy host had 337,057 calls, 2,200 faults and no violation. A fourth, with faults of whole hosts, **failed** in
its 23rd minute: a drain of 55 MiB had not ended after 300 s, because [client load starves the rebuild](machines-0.3.0.md#a-lost-server).

## An injected size that the checker missed

Another client extended a checked file to 2^50 bytes, and 4 of 14 runs reported nothing. The model was right. In each of the five
misses of 12 further trials, the first call after the injection that could show the size was a truncate, which legally removed it:
4% of the calls are truncates and 10% size queries, and 4 / 14 is that ratio. Each truncate now follows a size query at once. Then 1 of 24
trials was missed, with a truncate in progress at the injection, after which no call can observe the size.

## The independent check of 89e87f1

Each run took 30 minutes and had no violation and no `ENOSPC`.

| Run | Calls | Faults |
|---|--:|--:|
| Parity | 162,280 | 404 |
| `run`, two mounts, four domains | 111,522 | 546 |
| `none` | 72,772 | 1,166 |
| `run`, sequential readers | 1,946,967 | 515 |
| Disk and etcd faults | 122,354 | 213 |
| Host faults, with a lost host and a drain | 431,348 | 31 |
| Whole overwrites, with 89 emptied disks | 14,452 | 110 |
| 11 machines | 1,229,672 | 45 |

These passes prove less than they seem to. The second and third commands had failed on ededebb, whose causes 89e87f1 still has: etcd
[lost two revisions](etcd-rollback.md), and a server [stayed away](failover-latency.md) for five minutes. A reinstallation deleted both runs' logs,
so each cause is inferred. The fixes got one-host runs of only 7 to 14 minutes.
