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
| Request the parity's buffer while the data is committed | It saves one of four round trips, but holds a buffer while waiting for other servers (I3). See [parity-handshake.md](parity-handshake.md). |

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

## Several event loops

On a quiet host, that one loop made 256 processes 31% slower than under 0.2.0: it serves about 8,000 writes a second. Each further
loop is an engine of its own, with smaller batches and so more parity.

| Option | Verdict |
|---|---|
| A loop for each descriptor, as for large writes | The 8-loop column below. |
| A further loop for every 16 or 32 writes in flight | Not built. On separate machines 50 writes wait for the network while their loop is idle, and would lose half their batch. |
| Data on many loops, and one batch across them | Not built. Fragments and cancellation would cross threads, to save 4 to 5% of the device's bytes. |
| **As many loops as keep each below 85% utilization** | Chosen. It is sampled every 20 ms. The file's own loop answers every write, so it transfers data only alone or as the last. |

Strided writes through `run` on flash disks of 100 MiB/s; quiet 32-core host, single runs of 3 s. Cells are MiB/s, and in parentheses the
bytes that the block devices wrote for each user byte.

| Loops | 1 | 2 | 3 | 4 | 5 | 8 | By utilization (limit 70%) |
|---|--:|--:|--:|--:|--:|--:|--:|
| 64 processes, 8 disks | 330 (1.65) | 409 (1.72) | 408 (1.74) | 405 (1.80) | | 410 (1.90) | 408, 430 (1.74) |
| 256 processes, 16 disks | | | 749 (1.53) | | 749 (1.57) | 575 (1.76) | 685 (1.63) |

Fewer loops did as well or better, so the limit became 85%.

## The roofline was wrong

The table at the top counts data and parity, about 1.25 bytes for each user byte. The store writes 1.40 and the device sees 1.74: a commit is padded, and on space that was never
written it also commits ext4's journal, about 27 KiB and 1 ms in all, and each disk commits 940 times a second. So the disks are at 710 of
800 MiB/s. 560 MiB/s would leave room for 470 commits a second on each disk. A write waits for two commits in turn, each on several servers,
which makes about 5.8 ms where 64 processes need 5.1. **On new space the limit is about 490 MiB/s, or 61%,** unless a write needs only one commit.
That would take parity of unacknowledged data (promise 5) and a size mark that precedes its data (I7).

Segments that were written before need no journal. In one quiet run the first checkpoint had 424 MiB/s (1.72 device bytes), and the two after its
deletion 534 and 525 (1.45), which is 66% of raw. The log reuses its lowest free segments first, so that is what hourly checkpoints get once the first is deleted.
Writing new segments in idle time would give it to the first ones too; that was not built.

| Trial, 64 processes and 8 disks | MiB/s | Device bytes | Verdict |
|---|--:|--:|---|
| A batch starts when the waiting writes are 300%, 200%, 100%, 50% or 25% of the sending ones | 413, 399, 408, 433, 424 | 1.73 to 1.85 | Kept at 100%. Half gains 6% in one run, nothing on machines, and needs more parity. |
| Commits at least 0, 1.5 or 2 ms apart (a slower host) | 376, 280, 252 | 1.72, 1.58, 1.56 | Lost: the writers wait for the latency. With 256 processes, 3 ms gave 560 against 496 on a noisy host. |
| The commit rate falls while the disk is throttled | 383, 376 | 1.72 | It never engaged. |

## On separate machines

8 servers and 10 hosts of 50 ranks, 2 cores each, disks capped at 100 MiB/s; single runs of 3 GiB. Parity allows about 83% here.

| Run | MiB/s between the opens and the tail | Commits a second on each disk |
|---|--:|--:|
| Batch threshold 100%, 50%, 200% | 470, 450, 480 | 220 to 650 |
| Ten minutes later: no spacing | 410 | 190 to 350 |
| Commits 5, 10 or 15 ms apart | 385, 385, 370 | 110, 70, 60 |

I expected the commits to be the limit, since each costs about 55 KiB on these machines' nested file systems. Spacing them saved those bytes and
gained nothing, and the disks were almost never throttled. The servers' machines were 70 to 80% busy, of which the server process took 15 to 20 points; the
rest is the tunnel that carries their traffic, and the kernel. So the likely limit is the cost of a packet, and a write needs about seven: two flows of four
messages. Only [inline data](inline-writes.md) would halve that, and it breaks I1 and I6.

1 MiB calls to a shared file ran at 665 MiB/s between the opens and the tail, where their parity (3 for 16) allows 674. Unaligned calls to
Zipf-sized files ran at 670. Whole runs of 10 s averaged 639 for both, so the rest is the start: the slowest open took 1.1 s and 2.2 s. On 64 servers the
ceilings are 94% and about 93%, and a run must last about 40 s before 2 s of opens and tail leave 88%. Sharing parity between two such writes would raise
the ceiling to 97%. It was not built, because a degraded read of 1 MiB would then fetch 16 more fragments.

## Against 0.2.0

Commit b397ce9, `bench/run-suite OUT model_calls`, a quiet 32-core host, three alternating runs.

| Strided writes | Release | MiB/s | p99, ms | Store bytes | Server CPU s/GB |
|---|---|---|--:|--:|--:|
| 256 processes, 16 disks | 0.2.0 | 488, 539, 580 | 71 | 1.87 | 16.5 |
| | Now | 822, 798, 872 | 31 | 1.29 | 10.1 |
| 64 processes, 8 disks | 0.2.0 | 369, 371, 363 | 35 | 1.86 | 14.0 |
| | Now | 448, 428, 447 | 9.7 | 1.40 | 9.3 |

Part of the first gain is that of faster opens: the slowest took about 700 ms in the trials above, and 85 ms afterwards. One loop had
1.20 store bytes and 6.3 CPU s/GB with 256 processes, so the further loops cost both.

On a busy host, with 16 ranks under `run` and 8 servers, IOR (`-W -R -C -e`) found no error with 47,008-byte calls through POSIX and through independent and
collective MPI-IO, nor with 1 MiB calls. The five files of E3SM-IO's F, G and I cases equalled those written to tmpfs. The I case needs ROMIO for that
reference: on tmpfs too, OMPIO's files differ from ROMIO's.

## E3SM-IO with OMPIO

Its I case through the mount wrote 28 MiB in 120 s with OMPIO, and 501 MiB in 6 s with ROMIO. `strace` on four
ranks shows why. OMPIO has one aggregator, which made 11,079 of the first 11,080 `pwrite` calls, one for each run
of bytes between holes, and one after another. They averaged 474 bytes, and each is durable before the next starts.
ROMIO writes across the holes: both files took 26 calls. No lock is involved, and a batch cannot help a single
serial writer. `run` selects ROMIO.
