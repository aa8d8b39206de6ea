# Keeping etcd below its quota

## Problem

One user could stop the cluster by filling etcd: at its quota etcd refuses all writes, so every lease
ended. An independent check did it with empty files, and with record locks, where each call rewrote
the file's whole list (1.7 GB of revisions in 109 s).

## What to count

| Option | Outcome |
|---|---|
| A counter of files in etcd | Every create would conflict with every other. It also misses most of what fills etcd: symlink targets, request outcomes and old revisions. |
| Pace the bytes of all mutations | Bounds the revisions but not the live keys, and slows honest users all the time. |
| **etcd's own `dbSizeInUse`, against its own quota** | Chosen. It covers every cause, including future ones. |

etcd 3.4 reports the quota only in its HTTP metrics, so the service reads it there. A second setting in
the service's configuration would be wrong after each change of the first.

The measurement is up to 350 ms old, in which a fast client can write tens of MB. Each service adds
what it has written since. A call that exceeds a limit only by that estimate is retried, not failed.

## Several limits

With one limit, a user who fills etcd also blocks the deletions that would free it, and the `flock` with
which HDF5 opens a file for reading. So the limits are ordered, and a transaction is classified by the
keys that it writes, which needs no code in each call. Failed calls have their own limit, because
each stores an outcome for 3 to 6 minutes and needs no permission. Above it, [a bounded set of keys](bugs/refused-call-applied-by-delayed-copy.md)
blocks the delayed copies.

## Locks

One key for each lock would make every call a range read, which costs two round trips. The list is
instead an array in pages of 16. A removal moves the last lock into the gap, so a call writes about
three pages (2 KB) instead of up to 600 KB, and a file with few locks still has one key in the old format.
