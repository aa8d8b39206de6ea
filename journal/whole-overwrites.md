# Overwriting a checkpoint in place

## Problem

A checkpoint that overwrites the last one on disks that are 80% full must free the old data as fast as it writes. That took five times
as long as on fresh space with 64 servers and 4 KiB chunks, and 1.7 to 2.3 times on 16 capped disks with 64 KiB chunks. Every dead byte
went through a [pass](reconciler.md): 64 listings of homes, 64 of holders with a seek for each home, three runs of the planner, and six
round trips that each wait for the slowest server.

## Roofline

| Resource | Fresh | Least extra for an overwrite |
|---|---|---|
| Disk | The data and its parity | A record of 40 bytes for each fragment, and no copying, if each old segment dies before its space is needed |
| Index | One put for each fragment and each member | A lookup and two deletions, as for `rm` |
| Network | One flow for each call and server | Each old group's holder must hear from its homes, and they from it |
| Free space | | What is written while those messages and their commits are under way, plus the writers' skew |

A segment holds one moment of all writers, so it dies when the slowest of them has passed it. Disks that are the bottleneck admit the
oldest call first, which keeps the writers in step. At the lab's size the free space lasts 75 s, and the bound is the fresh time. Where
the CPU is the bottleneck, the scheduler lets writers drift apart, and the cleaner must copy what the slow ones have not reached.

## Options

| Option | Judgement |
|---|---|
| A version cut and digests for each range, then a purge as for a truncate | Each holder still seeks once for each home and range, and 4,000 writers have 4,000 ranges. One failed write spoils a digest. Not built. |
| Passes over many ranges at once | The same seeks, locks and waits for every server. Not built. |
| Writers report which versions are acknowledged | Work on every write, and nothing for the last write of each rank. Not built. |
| **Homes and holders exchange keys** | Chosen. The cost is for each fragment, and only a group's own servers take part. |

It rests on one observation: once a replacement has been in a durable group, the old fragment can never be read again. That is permanent,
so the messages need no order, lock or fence. The hard part is the home's side, since a fragment may be in a second group that its
first holder knows nothing of. `specs/obsolete_groups.pml` has the rules, and two seeded bugs show that the random runs reach the code.

| Hazard | Rule | Weakened model |
|---|---|---|
| The replacement's write fails, and the home loses its disk | Ask the replacement's holder first | `NO_QUERY` |
| A pass has put the fragment into another group | Passes name their members to the homes, which keep those | `NO_MARK`, `NO_WAIT` |
| The home has restarted and forgotten them | It keeps all older fragments | `NO_RESTART_LIMIT` |
| The writer has resent half of a group, and the whole one exists too | Only a first group releases its members | `RESENT_GROUP` |

## What each change gained

Single runs. "Capped" is 64 KiB chunks on loop devices; the time is that of the overwrite against the fresh checkpoint.

| Change | Case | Before | After |
|---|---|---|---|
| The exchange | 16 capped disks of 8,000 fragments, 256 writers, quiet 8-core machine | 1.68x, then 2.30x | 1.00x, then 1.01x |
| The same | 64 servers of 5,000 fragments of 4 KiB, same machine | `ENOSPC` in that run; 5.0x earlier | 3.9x |
| The cleaner waits for emptier segments, and index flushes for more dead ones | The same on a busy 32-core host; disk bytes for each byte, 1.26 when fresh | 2.8 to 3.8 | 2.4 |
| A pass that frees most dead bytes does not compact | 8 capped disks, the first two overwrites after one restart | 3.2x, 3.6x | 1.09x, 1.04x |
| Writes wait only for obsolete bytes, and longer timeouts | 64 capped disks on 8 cores, a tenth of the file in flight, the second overwrite | 11.9x | 2.4x |

The third row also has a cheaper append of the freeing records. Cleaning only when a write is blocked gave 1.5 disk bytes and was no
faster. A restarted home that reports its old fragments too, so that their mates are freed, gave 1.03x instead of 1.09x; we left it out.

## Against 3dca039

Alternating runs of 3dca039 and b397ce9 on quiet 8-core machines, with the same `--capacity`. The newer code reserves room for a
rebuild, so clients see its disks as fuller. Cells are the seconds of the overwrite; the fresh times are in brackets.

| Case | Full, old and new | 3dca039 | b397ce9 |
|---|---|---|---|
| 16 capped disks, 10,000 fragments | 80%, 88% | 32.1, 42.7, 37.8 (18.1 to 18.7) | 18.4, 20.3, 23.1 (18.1 to 18.7) |
| 16 capped disks, 1,000 fragments | 72%, 80% | 9.7, 10.3 (9.2, 9.4) | 8.6, 8.7, 9.7 (9.7 to 10.2) |
| The same on smaller disks | 87%, 96% | 19.8, 20.6, 21.4 (9.3 to 9.7) | **41.9, 32.5, 25.0** (9.4) |
| 64 in memory, 5,000 fragments | 81%, 84% | 35.9, 39.2, 33.4 (5.8 to 6.0) | 24.3, 25.7, 23.7 (5.6 to 8.7) |
| 64 in memory, 50,000 fragments | 80%, 84% | 160, 237, 213 (61, 99, 80) | **145, 322, 265** (67, 66, 81) |

The last row gains nothing, and two of its three runs are slower. The disks wrote less (1.7 to 2.3 bytes for each byte against 2.4 to 2.7), so
the suspect is the rounds: they also start every half second, so a slow checkpoint pays for more of them, 126 calls a second on each of 64
servers that share 8 cores. Starting rounds by size alone while writes continue is the next thing to try.

The checkpoint after `rm` failed with `ENOSPC` in three of the old code's twelve runs of the first, third, fourth and fifth rows. It failed in one run
of the new code, at 96%. We kept no log of that; a server that is short of space in earnest may still be left out of a file that is created
within a second of the deletion.

## Wrong guesses, and faults that the benchmark found

- **We expected the passes to be the whole cost of the CPU-bound case.** With no pass at all, 64 servers of 5,000 fragments still
  take several times as long. A round carries about two keys in each of its 63 calls there, and the cleaner copies one to two
  fragments for each that is written. Routing the rounds through a grid of relays would cut the calls to 14, but a paused relay would
  stop groups that it has no part in. At the lab's size a call carries 250 keys.
- **One slow checkpoint made all later ones slow.** After a restart the passes took over, merged the new groups because they saw
  dead bytes beside them, and so excluded them from the exchange for the next time as well.
- **Counting every overwritten byte in the backpressure deadlocked.** A write that was admitted on 15 servers waited on the 16th for
  space that only its own completion could free.
- **`ENOSPC` after `rm`, on a cluster that was half empty.** The rate was exactly that of 8 of the 16 disks. Servers apply a deletion at
  their own heartbeats, so the late ones saw much more free space on their peers, and reported themselves short of space in the second
  in which the next checkpoint was created. A shortage must now last four samples.
- **A pin ended every pass over its file.** On full disks every writer of a shared file is slow, is refused once, and pins. In virtual
  time, with half of 16 servers paused at any moment, 4,594 jobs failed that way, and writes got `ENOSPC` after five minutes. A pin now
  only keeps its own version from being freed: 585 calls were done after 160 s instead of 279.
- **A truncate left a tenth of the file for 17 minutes.** Its purge skips pinned fragments, but freed their groups, and a pass needs to see the group.
  Our first fix kept only the group. Four random seeds then left that parity for good, because only the holder's memory said
  that a pass was due. Its members now stay too.
- **A cached group was evicted while its request waited**, if the checkpoints were exactly a minute apart. A directed test hit that by chance.

## Limits

Concurrent small writes share parity on a holder that their fragments do not name, so they wait for the timeout and go to passes.
If the calls in flight approach the free space, partly stored calls fill it, and only passes make slow progress: with 256 calls in flight
and room for 340, the overwrite ended in `ENOSPC` or crawled. Letting parity and old calls use the reserve might help; it is not built.

## Scrub

It looked up each fragment again after listing it, and now reads the listed address. With 4 servers, alternating three times, the CPU
time for each fragment fell from 103 to 115 µs at 20,000 fragments a server and 130 to 135 at 200,000, to 72 to 75 and 64 to 82. One run at
700,000 took 111. One server without parity takes 68 µs at 200,000 and at 2 million.
