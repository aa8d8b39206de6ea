# Small writes of one engine

## Problem

A write of 47,008 bytes has one or two fragments. Alone it needs a parity record as large as the larger one (82%
of its bytes), a flow for that, and two size mark requests.

## Roofline

| Limit | Alone | In a batch |
|---|---|---|
| Disk bytes for each byte, 8 servers | 1.82 and headers: at most 55% of raw | 1.14 and headers with equal sizes: 87% |
| Messages for each write, 1.72 data flows | 6.9 + 4 for parity + 4 for marks = 14.9 | 6.9 + 1.2 + 0.2 with groups of 6 and batches of 20 |
| Latency | 4 round trips and 2 commits | The same, and the wait for the batch |

64 processes that each wait for their write reach 560 MiB/s (70% of eight disks of 100 MiB/s) only if a write
takes at most 5.1 ms.

## Options

| Option | Verdict |
|---|---|
| Merge concurrent writes into one extent list | The fewest messages, but a paused server would delay the whole batch. Splitting it later would need new versions. |
| Holders form groups from the copies of one commit | It works across hosts, but every byte is sent twice. Not built. |
| **Share parity and size marks once the data is acknowledged** | Chosen. No write waits for another's server. |
| Also share the data flows of one server | Not built. Frames of one loop iteration already share a system call. |
| Request the parity's buffer while the data is committed | It saves one of four round trips, but holds a buffer while waiting for other servers (I3). Not built. |

A batch starts when as many writes wait as are still sending, or after the time that the first one's data took.
Members are sorted by size, because parity is as large as the largest. Groups have at most 16 members, and only
writes of up to four fragments take part: their readers rarely have the other members, so each one is a fetch
in a degraded read.

A shared request gets one attempt, in the call of its oldest write, whose age the fences and the version lifetime
need. If it fails or any member's call ends, every member is sent again alone. That is a subset of a group on which
nobody relies any more, as when one write splits its group, so freeing needs no new rule.

## What went wrong

| Observation | Cause | Change |
|---|---|---|
| With one write stalled on a paused server, the others took 12% longer (simulator) | The stalled write made each later one a batch of its own | A write is batched only if the write that started just before it is still in progress |
| | The mount gives the handles of one file to eight event loops, so each engine would see an eighth of the writers | Writes of up to 128 KiB run on the file's own loop |

## Results

Eight disks of 100 MiB/s, strided, through `run`; a busy machine, single runs.

| Processes | | MiB/s | Disk bytes for each byte | Server CPU s/GiB |
|---|---|--:|--:|--:|
| 64 | 0.2.0 | 165 | 1.92 | 21.6 |
| | Batches | 221 | 1.39 | 10.6 |
| 256 | 0.2.0 | 264 | 1.88 | 16.0 |
| | Batches | 270 | 1.25 | 7.7 |

The file's event loop was then saturated, at about 150 µs for each write. Its profile is flat: a third in the
kernel, a fifth in `malloc`.

## E3SM-IO with OMPIO

Its I case through the mount wrote 28 MiB in 120 s with OMPIO, and 501 MiB in 6 s with ROMIO. `strace` on four
ranks shows why. OMPIO has one aggregator, which made 11,079 of the first 11,080 `pwrite` calls, one for each run
of bytes between holes, and one after another. They averaged 474 bytes, and each is durable before the next starts.
ROMIO writes across the holes: both files took 26 calls. No lock is involved, and a batch cannot help a single
serial writer. `run` selects ROMIO.
