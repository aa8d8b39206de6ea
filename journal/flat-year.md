# What grew over a thousand rotations

## Problem

In `bench/measure-history OUT year 1000`, a server's peak RSS rose steadily to 118 MiB, and etcd's file to 217 MiB.
Neither was a leak. Each was a bounded store that held dead data and had not yet reached its bound.

## A server's memory

| Suspect | How we checked | Outcome |
|---|---|---|
| State for each deleted file | heaptrack after 60,000 deletions | Wrong guess: the whole heap was 3 MiB. |
| RocksDB's block cache, which keeps the blocks of deleted files | Cleared it when it exceeds 8 times the index | 87 MiB at rotation 1,000, and still rising: 105 MiB at 1,800. |
| **The read cache** | `smaps` showed 20 huge pages in the heap at rotation 1,200 | It kept blocks that were read ahead and then deleted. It now reuses the slots of freed segments before it allocates: 61 MiB at rotation 1,000, and 62 MiB at 2,100. |

An idle read cache is emptied anyway, so hourly checkpoints would not have shown the second.

## etcd

The database holds the outcome of each mutation for as long as a client may repeat it, and old revisions until a compaction. Both
follow the rate of calls. The run was 7 minutes long, and they were kept for up to 6 and 2.

| Option | Outcome |
|---|---|
| Clients acknowledge outcomes | A delayed copy, from the client or from the service to etcd, needs the outcome too. A process that exits acknowledges nothing. Not built. |
| A shorter period for etcd's own compaction | Each visits every key, even of an idle cluster with millions of files. |
| **Compact when the database has grown by a quarter** | Chosen. Its cost is in proportion to the writes. |
| **Expire outcomes continuously**, a sixteenth of the client ids every 2 s | Chosen. They last 3 to 3.5 minutes instead of 3 to 6, and a page no longer makes etcd visit all of them. |

We measured these two only together: 79 MiB at rotation 1,000. The size then rose to 94 and 112 MiB in two longer runs, each time while the
machine was faster. So the benchmark now rotates at a constant rate. It has 68 MiB after 3.5 minutes and 72 MiB after 12.5. bbolt never shrinks its file,
so that is the highest use so far.
