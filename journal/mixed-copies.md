# A log and an index that do not belong together

## Problem

A server's position came from its index. With an old copy of `log` beside the current `index/`, it registered at its
published position, reported `healthy`, and held descriptors of data that it did not have. After one more disk, 32 of 32
reads failed. Recovery compared only `log_id`, the incarnation and the checkpoint position.

The same holds for every other mix: a new superblock before old segments, a truncated log, a copy of a running server
(old index and superblock, later segments), and the index of a branch of the log that a rollback abandoned.

## Options

| Option | Result |
|---|---|
| Require the superblock to be as recent as the index | RocksDB flushes by itself, up to 100 ms ahead of the superblock. It also misses a truncated log. |
| Store the last batch's address in the index | A format change that checks one batch. Segments are reused, so the head can be intact in a truncated log. |
| Read a header of every segment at each start | Up to 65,536 reads: minutes on a disk with 400 IOPS. |
| **Follow the headers that the superblock does not cover, and of the last segment in the file; all of them once the disk is known to be stale** | Chosen. Normally two or three segments, and no format change. |

A mismatch is written to the superblock before the index goes. Otherwise a rebuild from the old log would look
complete, and without parity only the published position, up to a heartbeat old, would be left as evidence.
A header whose `log_id` is within 8 bits of the right one is damage to one batch, not a mismatch: a flipped bit must not cost
a server without parity its whole index.

Zeros in the middle of an otherwise current log are damage like any other, which reads and scrubs find.

## Evidence

| Test, on the recovery of 0.2.0 | Result there | Now |
|---|---|---|
| Simulation with partial restores, 600 seeds | 2 failed with `EIO` after a second loss | 0 of 1,000 |
| `stripeflow check --faults roll-back-log,roll-back-index,truncate-log`, 25 s | a violation with seed 11, none with seed 10 | none |

## A file system that something else has filled

RocksDB writes a manifest to open, so the server could not start. A reserve file was rejected: the program that filled the file
system takes the released space too, and a directory of 0.2.0 has none. The index now opens read-only, with its updates in
a map. The log is their write-ahead log, as always, as long as no segment that the stored index needs is reused. Data is refused
and purges wait, which bounds the map. A running server gets there by reopening its directory, so that nothing depends on how
RocksDB resumes after an error (it treats `EDQUOT` as fatal).

## A log that ends within a header

A random run had a truncated log pass as current. By our reading, the cut fell within a header of several blocks: its first
block had the right `log_id`, so it counted as flipped bits. A header that extends past the end of the file is now a mismatch.

## Segment boundaries, and an interrupted restore

Each segment was verified alone. Two branches of a log use the same segments under the same generations, so the segments of an
abandoned branch before a current head passed (12 of 12 seeds of a directed test). Looking for siblings gave a second case: a
restore that stops halfway leaves old segments behind a current superblock and head, and the last segment in the file, which
was the only witness, can be the same in both copies.

| Option | Result |
|---|---|
| Compare each segment's end with the next one's start | Not enough alone: the next generation is often dead and reused |
| Look up every entry of a verified segment in the index | Complete, but a stale disk would need a lookup for each of its fragments |
| **Boundaries where the next generation is verified, and otherwise the sum of the live entries against the index's `live_size`** | Chosen. No format change. |
| **Also verify each segment that is newer than all behind it in the file** | Chosen. If any segment behind a cut is outdated, the newest one behind it is. Rotation leaves two such segments; the limit is 16. |

No start that reads a bounded part of the log can find an arbitrary replaced segment, since it may be one that was not read.
Such a segment never gives wrong data, because the index holds each record's checksum. It is damage for reads and scrubs.
