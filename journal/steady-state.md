# Steady state: rotation, cleaning and a large index

## Problem

A site keeps a few checkpoints and deletes the oldest. A log can slow down in three ways as that goes on:
cleaning copies live data, deletion and compaction compete with commits, and the index outgrows memory.

## Design

A checkpoint is written in one burst, so its segments die together, and no byte needs to move. The space
manager therefore prefers, in this order: releasing dead segments after a flush of the index, allocating,
and cleaning. Cleaning starts only when the capacity is allocated and few segments are free. It takes the
emptiest segment, and one that is more than 75% full only if a writer is blocked. Cost-benefit cleaning
and a separate log head for old data were not built: rotation never reaches the cleaner.

Admission is by live bytes, so that `ENOSPC` is known at once and never after a long attempt to clean.
Data may use 96% of all but four segments. Some sealed segment then always has enough garbage to gain
space. Control records may take one more free segment than data, and the cleaner the last.

## Rotation

8 array disks with parity (ceiling 700 MiB/s), 64 processes, 7 MiB calls, 80% full after each checkpoint
from the second on, and two Zipf-skewed readers that start with each checkpoint. One run on a busy machine:

| Checkpoint | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| MiB/s | 672 | 658 | 667 | 677 | 677 | 675 | 676 | 673 | 679 | 672 |

One store alone at the same fullness, without a pause after each deletion, wrote 95.5 MiB/s first and then
96.4 to 100.4. It read nothing and wrote 1.003 bytes for each byte of data, so it never cleaned. The speed
of cleaning under random overwrites was not measured; the tests cover only its correctness.

## 71 million index entries

Ten runs on one directory, each ending without a clean shutdown and adding 7.1 million location records in
4,000 files. They have the index entries of fragments but no data. Busy machine, directory in memory:

```
store_benchmark DIRECTORY write --index-only --writers 4000 --records-per-call 8 --total-size 437g --jitter-us 0
```

| Entries afterwards, millions | 7 | 14 | 21 | 29 | 36 | 43 | 50 | 57 | 64 | 71 |
|---|---|---|---|---|---|---|---|---|---|---|
| Recovery before the run, s | 0.01 | 0.25 | 0.72 | 0.04 | 0.66 | 0.14 | 0.11 | 0.77 | 0.27 | 0.13 |
| Peak RSS, MiB | 188 | 236 | 244 | 209 | 239 | 213 | 212 | 218 | 239 | 195 |
| Thousand entries a second | 47 | 40 | 37 | 34 | 34 | 37 | 31 | 20 | 28 | 31 |

The RSS includes the benchmark's own 32,000 pending appends. The index ends at 2,022 MiB, 30 bytes an entry
with LZ4. Recovery at 71 million took 1.3 s, and looking up one whole checkpoint then ran at 85,000 entries a
second in 107 MiB.

Memory and recovery time are flat. The insert rate fell by a third from the first run, and the machine's load
varied too much to say how much of that is the index; CPU time for each entry rose from 25 to 33 µs. A server
of the full job needs 24,000 a second, which the eighth run missed.
