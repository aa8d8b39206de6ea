# A write buffer in front of RocksDB

## Problem

The index thread took a quarter of a server's CPU time in a checkpoint. For each 64 KiB unit it stored about four keys: the fragment, its member entry at the
holder, and the keys that every commit rewrites (the head, the file, the segment, and the position of each member's home). Each insertion searched the memtable's
skip list from the top, on caches that the data had just emptied. The profile had the searches and comparisons first, then RocksDB's fixed cost for each write,
which Debian's build raises with its assertions and synchronization points.

The least that the work needs is two new keys for each unit, appended to memory.

## Options

| Option | Result |
|---|---|
| **Collect the updates in sorted runs, and give RocksDB 192 KiB at a time** | Chosen. A rewritten key reaches RocksDB once for several hundred units. The others arrive in order, so that most insertions continue from the previous one. |
| One value for a run of descriptors | Not built. The fragments of one commit to a shared file are not adjacent, so a run would have one member. It would also change the disk format, and every free and move. |
| Shorter member entries | Not built. The cost follows the number of keys, not their size. |
| A mutable map under a reader-writer lock | Not built. A listing holds its snapshot while it reads the disk, and commits would wait for it. |
| An index of its own for the log | Not built. After the buffer, RocksDB's writes are 0.6% of the host's samples. Its lookups remain (below). |

Runs are immutable, so a snapshot is a pointer to their list. A new run is merged with those that are less than three times as large, which leaves about four.
Recovery is unchanged: RocksDB has no write-ahead log, so unflushed updates were already volatile, and the buffer passes on only whole batches.

The buffer also replaces the map in which the index of a [full file system](../docs/internals/disk-format.md#a-full-file-system) kept its updates.

## Result

16 servers in memory, 300 ranks, 1 MiB writes to one file. Both versions ran at the same time on the same four cores of a busy machine; mean of two runs.
The new version also had the [other changes](cpu-per-unit.md#a-third-attempt) of this release.

| CPU s/GB | Index threads | The server's other threads |
|---|--:|--:|
| Before | 0.90 | 2.96 |
| After | 0.56 | 2.35 |

The other threads gained 21%, so about 0.15 s/GB is the buffer's own gain.

## Costs

- The commit that fills the buffer waits for about 1,000 insertions.
- Each lookup also searches the runs: 0.3% of the samples of a read.
- A failed write of RocksDB is reported by a later commit, or by the next checkpoint.

## A cache of windows

A read still made a seek in the memtable and in each table for each unit, and a lookup of the file's entry: 10% of the host's samples with 64 servers. Stepping to the next entry costs far
less than a seek, and a restart reads the neighbouring units at about the same time. So a lookup loads the fragments of its aligned MiB of the home, if there are at most 64.

The cache lies between the buffer and RocksDB, and any write to RocksDB empties it. That needs no knowledge of which record changes which range, and the buffer makes such writes rare.
It replaces the snapshot's memory of its last point lookup. [The gain](cpu-per-unit.md#a-fourth-attempt) is about a tenth of the servers' user time. It costs up to 8 MiB, and a random read
steps over 16 entries instead of two.

## Small jobs on the event loop

A job costs two wake-ups, and its thread starts on cold caches. With many servers most jobs had a few queries, so up to 16 now run on the loop, on a snapshot that
reads only RocksDB's memtable and block cache, and at most 128 entries. A query that needs more runs again on a thread. A busy loop gathers more than 16, and so keeps its threads.

RocksDB's `Get` reports a table that is not open as a match with an empty value when it may not read. No value of the index is empty, so that counts as a miss.

16 servers, 200 ranks, 1 MiB reads; both versions at the same time, median of four runs:

| | Servers, s/GB | Of that, index threads | Context switches for each unit |
|---|--:|--:|--:|
| Every query in a job | 2.13 | 0.54 | 1.98 |
| Up to 16 on the loop | 1.89 | 0.07 | 1.42 |

An update of up to 16 records also starts on the loop. Each record reads the index before it changes anything, so a thread can continue at the first record that
needs the disk. A thread also takes the update that finds the buffer full.

While commits still waited for etcd, this gained nothing (3.27 s/GB against 3.28), probably because they were larger. With commit records, in a build with `-O1`:

| | Servers, s/GB of 1 MiB writes; median of five | Context switches for each unit | A lone 4 KiB write on 4 servers, median ms of three alternating series |
|---|--:|--:|--:|
| Every update in a job | 3.32 | 4.67 | 2.59, 2.55, 2.27 |
| Up to 16 records on the loop | 2.68 | 3.43 | 2.30, 2.27, 1.94 |

The host's total was higher in two of the five pairs, so the CPU gain is less certain than the other two columns.
The simulator's index has no non-blocking snapshot, so only unit tests and real clusters run either path.
