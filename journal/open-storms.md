# Opens of many ranks

## Problem

On one host with 256 servers, the writes of 2,048 new files [fell from 1,767 to 1,405 MiB/s](figures-0.5.0.md#after-two-parities-and-pools), and the slowest open lasted as long as the phase.
On separate machines, the slowest of 20,000 opens took 8.5 s (target 4), and a create, write and rename in one directory took 143 ms for each file and mount.

Unless stated, the figures below are from a host with a load average of 80 to 250 on 32 cores. Equal runs there differ by a factor of two, so the counts are the evidence.

## Profile and roofline

**The first guess, the CPU time of placement by pool and weight, was wrong.** Placement was 6% of the services' samples, and the services were 4% of the cluster's.
A watch on etcd showed a change of the view 2 and 5 s after `cluster up`: the removal of the link between the new pools. Only clusters of 256 or more servers have it.
Each change outdated all [reservations](parallel-creates.md#the-second-design-on-the-mount-alone). The kernel repeats an open only once, so the second attempt commits under the directory's lock, one file at a time.

Counters in the mount showed a second cost. For 1,000 files of 32 units each, the mounts made 1,701 size queries and asked for 248,000 entries of polls. A rank that waited 200 ms between its open, its write and its
close counted as idle, so a slower run caused more of both.

An open needs three FUSE requests under the lock (0.4 ms), one lookup and one commit. So 500 ranks of a host need 0.2 s. On the machines, each service used about 0.6 ms of CPU time for each file, on one thread,
which is 4 s for a third of 20,000 files. Half of its calls were lookups of the same two directories.

## Changes

| Change | Its own gain |
|---|---|
| A change of only the weights, pools or links keeps reservations valid (`specs/deferred_create.pml`) | 500 concurrent opens with such a change: 574, 501 and 538 commits, and a slowest open of 2.4, 1.3 and 2.0 s. Now 500 commits and 0.9 to 1.1 s. Without a change, both builds took 1.2 to 1.5 s. |
| The floor of the file ids does not rise during a burst of creates | Deleting the previous checkpoint raises it, with the same effect. Not timed. |
| No poll of an inflated inode that has only write-only descriptors | Removes the queries and polls above. `FIONREAD` on such a descriptor no longer follows other hosts. |
| A mount shares concurrent lookups of one name | 64 threads: 1,179 instead of 1,578 lookups for 600 files. In the simulator, 2,000 callers send fewer than 200. |
| One read finds the conflicts of a failed batch | [Below](#a-failed-batch) |
| The path walk looks up the names of an unlink or a rename (`specs/prepared_removal.pml`) | The lock is held for one call instead of three or four, or two for an unlink. 64 threads in one directory, one run each: create, write and rename at 121 files a second instead of 45; unlink at 170 instead of 61. A commit took 4.5 ms instead of 6.7 and 11 in those runs, so part of that is noise. |
| Placement skips its checks for absent servers if there is none | Those checks were about 40% of its 0.1 ms on 256 servers, twice for each file. Not timed afterwards. |

The revision of the last other change is the value of the `membership` key itself. In a separate key it would be wrong: a batch can merge a placement change and a later unconditional write into one revision.

### A failed batch

With 2,000 creates in flight, one outdated comparison made all 256 members of its batch [run alone](metadata-batching.md#merging-requests). That slowed etcd until clients sent copies, whose conflicts split further batches.
The service now reads the compared keys, refuses the transactions that cannot apply, and merges the others again. Nested transactions would save that round trip, but every layer of the store would need them.

| Names in the directory | Writes to etcd, before | After | Mean heartbeat, before | After |
|---|--:|--:|--:|--:|
| To 125,000 | 2,819 | 1,658 | 0.12 s | 0.25 s |
| To 250,000 | 14,373 | 1,727 | 0.68 s | 0.26 s |
| To 500,000 | 125,381 | 3,737 | 1.75 s | 0.33 s |
| To 1,000,000 | 96,847 | 5,957 | 1.14 s | 0.36 s |

One run each. The first had a listing between its steps, and half the load at its start.

## On an idle host

Two runs with all changes but the last one in the table, and with other work of this release. They did not alternate with the earlier build, so no single change is credited.

| Figure | 256 servers, before | After | 512 servers | Target |
|---|--:|--:|--:|--:|
| Writes, MiB/s | 1,405 | 2,502 (one run) | 1,760; 1,997 | 3,000 |
| Slowest open, s | 5.8 | 3.1; 3.0 | 8.7; 8.0 | 2 on 512 |
| Idle cores | | 1.2 | 1.7 | 1.5 on 512 |

**The targets are missed.** The slowest open still lasts about as long as the phase, which is 3.3 and 8 to 9 s. A create passes about 14 wake-ups under the directory's lock, and each probably waits for a core that is moving data; that was not traced on the idle host.
In the profile of 256 servers on the busy host, the servers had 66% of the samples, the mounts 23%, and etcd and the services 12%. A quarter of the servers' share was disk threads, mostly the first use of their memory; the rest is the [flat profile](cpu-per-unit.md).
The 20,000 ranks were not measured again for this entry.

## Not kept or not built

| Option | Outcome |
|---|---|
| The shortest scheduler time slice for the mount's readers and its namespace loop | Two mounts ran at the same time, one with it. The slowest open was shorter in 4 of 6 pairs by 13 to 26%, and longer in 2 by 22 and 35%. On two cores each, it was equal in 3 of 4 pairs. Removed. |
| A longer pause before the poll of a file that is open for reading too | `FIONREAD` is documented to follow within 0.2 s. Such files still cost a size query for each pause in their writes. |
| Commit an outdated create with a new id, and answer the kernel's second attempt from memory | It would cover every change of the view. But the open can then fail after it has created its file. A server that fails during the opens therefore still makes those in progress serial. |
| A floor that lags by one period | Exact for every service, but each deletion keeps its tombstone 10 s longer, and a restore waits for the floor. |
| Answer all lookups of a path from one call | A create, write and rename in a directory for each rank makes 15 serial lookups. No request marks the end of a system call, and no commit verifies the directories on the way. |
| No wait for the witnesses in a lookup of old keys | An estimated quarter of its latency under load. Absent names have no revision. |
