# The index: RocksDB against LMDB

## Problem

One checkpoint puts 7 million fragments on a server, in 4,000 interleaved key sequences. The index must
live on disk behind bounded memory, take little of the disk's bandwidth, recover to a consistent earlier
state after a power loss without a flush for each commit, and report damage instead of returning a hole.

## Options

Both were built behind `Index`; LMDB is `experiments/store/lmdb_index.cc`. It runs with `MDB_NOSYNC`,
which favours it. The figures are from `store_benchmark` with 4,000 writers, on a busy machine.

| | RocksDB, no write-ahead log | LMDB |
|---|---|---|
| CPU s/GB, 3 GiB of 64 KiB writes, three alternating runs | 0.66, 0.71, 0.49 | 0.48, 0.39, 0.45 |
| CPU s/GB, reading them | 0.85, 0.87, 0.66 | 0.46, 0.44, 0.61 |
| 1 million entries (`--index-only`, one run): bytes written, log included | 310 MB | 1,846 MB |
| Size of the index | 30 MiB | 256 MiB |
| Peak RSS | 98 MiB | 291 MiB, with the mapped pages |
| Damage | Block checksums | No checksums |
| Power loss without a flush for each commit | Keeps a prefix of the batches | Can corrupt the tree |

LMDB needs about a third less CPU, which was not expected. It lost on the rest: it rewrites a page for
each active file between two flushes, 3% of the data's bytes where RocksDB and the log's headers
together need 0.5%, and a flipped bit in one of its pages could hide a fragment.

## Decisions

- The log is the index's write-ahead log. Every write to the index includes the log cursor, so whatever
  prefix survives says where to replay from. The superblock holds a lower bound of that cursor, which
  exposes a missing or rolled-back index.
- Index and filter blocks are partitioned and share the 32 MiB block cache.
- Updates run on one thread, in log order. Queries that arrive together share a job and a snapshot.
- A fragment can have 128 extents anywhere in a file. Starting each search at the widest fragment's
  span would make one sparse write slow down every read, so each further run of extents has an alias.
- Deleting a file writes a tombstone. Its entries are removed 512 at a time between commits.

## A damaged index

At first a damaged index stopped the server until an operator emptied its disk. RocksDB verifies a
block only when it reads it, so a restart succeeded and then stopped at the same block again.

| Option | Result |
|---|---|
| Scan all segments, in generation order | Rejected: size marks, truncates, tombstones and frees have no data, so the cleaner drops them. The result could not be proven complete, and would show a short file or a hole. |
| Let the cleaner carry those records forward | Not built: it changes the format, and the log would need its own garbage collection for them. It is what a server without parity needs in order to rebuild after segments were reused. |
| Verify every block after each unclean start | Rejected: restart time would grow with the index. |
| **Replay the chain from its first batch; if it is cut, count the disk as stale** | Chosen. A marker file carries a running server's finding to the next opening. |

The proof of completeness had a gap: a segment could be reused before the superblock's periodic update
had passed it, and the cut chain would then look like a torn tail. A checkpoint now waits for the
superblock before it releases segments.

## Remaining cost

The profile is flat. In a write and read of 3 GiB, inserting into the memtable takes 11% of the CPU
time, searches 13% and the checksum of reads 6%. With millions of entries, the lookup that detects a
duplicate fragment takes 18% of the index-only benchmark, and compaction as much again.

## Write amplification

A checkpoint extends thousands of files at once, so every flush overlaps the whole index. A program that inserts such keys
(4,000 files) into RocksDB gave these table bytes for each flushed byte:

| Compaction | 2 million entries | 21 million | Background CPU s | Lookup, µs (busy machine) |
|---|--:|--:|--:|--:|
| Leveled, as in 0.2.0 | 4.1 | 10.8 | 207 | 47 |
| Leveled, base 8 MiB, multiplier 4 | 4.2 | 8.9 | 173 | 65 |
| Universal, 4 runs | 3.4 | 7.0 | 118 | 62 |
| Universal, 8 runs | 2.7 | 5.2 | 90 | 71 |
| **The same with 4 KiB blocks** | | 5.3 | 109 | 38 |
| Universal, 10 runs, 4 KiB blocks | | 4.4 | 90 | 67 |

The server's checkpoints flush smaller tables, which leveled compaction suffers from most: 15.2 at 2 million entries in
`store_benchmark --index-only`. One real server with `--chunk-size 4KiB` now gave 1.0 at 200,000 fragments, 2.9 at 2 million and
4.6 at about 12 million, with a peak RSS of 229 MiB; that run was stopped before 21 million. The amplification still grows with
the logarithm of the size. A full compaction needs a second copy of the index, so large file systems keep more headroom.

## 21 million fragments on one server

`bench/measure-index`, 8 cores, fragments of 256 bytes from 200 writers, one run each. The amplification is all bytes written to the index
over its size. The server is killed and started after each row.

| Fragments | Index, MB | Size ratio 100, width 4 | **Size ratio 10, width 2** | Peak RSS, MiB | Start, s |
|--:|--:|--:|--:|--:|--:|
| 200,000 | 11 | 1.0 | 1.0 | 81 | 0.9 |
| 2 million | 110 | 3.8 | 3.4 | 121 | 0.9 |
| 7 million | 392 | 4.7 | 3.8 | 125 | 0.7 |
| 14 million | 783 | 5.2 | 4.5 | 130 | 0.8 |
| 21 million | 1,159 | 5.9 | 5.2 | 141 | 0.6 |

With 4,000 writers, the first setting gave 1.0 and 3.3 for the first two rows, at 173 MiB. That run was too slow to finish.

The amplification must grow while a lookup may search only a bounded number of sorted runs. With 8 runs, the best schedule of merges
(binomial) writes 2.1 times for 60 flushes and 3.8 times for 600, about what 21 million fragments take. A simulation of RocksDB's rules
gave 3.4 and 5.7 for the first setting, and chose the second from a grid. It predicts a further 15% less with 10 runs, at a seek more for each lookup.
The second setting with 200% of dead space instead of 150% gave 4.6 against the first's 5.7 in `store_benchmark --index-only`, but needs more headroom. At 64 KiB
a fragment, the index now writes 0.4% of the log's bytes, so neither seemed worth it.
