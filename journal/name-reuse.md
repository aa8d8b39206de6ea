# Reusing a checkpoint's name

## Problem

netCDF's clobber mode and Fortran's `status='replace'` truncate the last checkpoint. One coordinator then collected every
descriptor of the file, one window at a time: 47 s against 3.8 s for `rm`, at 50,000 fragments on each of 64 servers. An
overwrite in place and the repair after a lost disk took the same path.

## Truncates

Each server can tell from the truncate alone which of its records are dead. Three things stop it from simply freeing them.

| Hazard | Rule | Weakened model |
|---|---|---|
| A home that has not applied the truncate reconstructs old bytes for a read. | A first round has every server apply it. | `NO_BARRIER` |
| A write races the cut, so its group has dead and live members. | Holders report the dead ones, and homes keep them for an ordinary pass. | `NO_REPORT` |
| That group arrives after the scan. | Holders refuse it. The writer pins its members and sends the freed ones again. | `NO_REFUSAL`, `NO_START_FENCE`, `PURGE_PINNED`, `KEEP_PASS_OPEN` |

The last rule is the writer's fence of [full-disks.md](full-disks.md), so clients needed no further change. The model is
`specs/truncate_purge.pml`.

| Option | Judgement |
|---|---|
| Every server asks every other | 4,096 calls for each truncated file, and 16 million for a checkpoint with a file for each process. |
| **Three rounds through the coordinator** | Chosen. It sees only the reported members. |
| A purge record that the index applies, as for deletions | Not built: the existing records cost little more than a deletion (below). |
| Fragments first, since they are 97% of the space | A crash in between would leave parity that no home asks about. |

A file with less than a quarter of a page of dead fragments on every home gets an ordinary pass instead.

## Passes on all servers

Groups cross any boundary that we could draw, and two passes that share a fragment are unsafe: each may free the duplicate
group that the other keeps, or one may group a fragment that the other frees.

| Option | Judgement |
|---|---|
| A fixed owner for each region, which leaves crossing groups alone | Needs a second protocol to dissolve those groups, and room for new parity first. |
| Fixed owners that abort each other | Neighbours start together, so they would abort all the time. |
| **The coordinator locks ranges, and hands each pass to the next server** | Chosen. The planner is unchanged. |

Safety does not rest on those locks. A pass names its scope when it opens, and each server ends the passes that overlap it.
A pass that finds a fragment outside its scope stops, and is repeated with a wider one. Only wide requests queue in order:
with all in order, a chain of neighbours ran one at a time on paper.

The simulator found one mistake, in 300 seeds: a caller whose request was answered by another's pass over a 2 GiB hole kept
asking for each next region.

## One queue, one budget

There were four triggers (a quiet range, an eighth of the free space written, a disk three quarters full, and 15 s after that)
and three exemptions from the pauses. Now each job carries the bytes that it may free, and their sum against the free space
gives one share. The share sets the pauses, the number of concurrent passes, and whether jobs wait for a quiet range.
Repairs keep their own slots at the coordinator, for the reason in [reconciler.md](reconciler.md).

## A paused server

The passes of this section [livelocked](full-disks.md#the-overwrite-that-stalled-for-seven-minutes), and the
[exchange](whole-overwrites.md) has replaced them.

With the coordinator paused, nothing was freed, and writes that never touched it waited 15 s and then filled the disks.
Making writes skip the wait would only have turned that into `ENOSPC`. So a home with a backlog pings the server set, and
asks the first server that answers for a pass without the others. Such a pass stores nothing. It frees a fragment only if
it sees the writer's group and the home knows that no pass has ever put that fragment in a group, because the paused server
might hold that one. Overwriting 1 GiB on disks of 128 MiB then took 18.7 s with a paused coordinator and 19.9 s without, and
no call took more than 0.1 s (one run each, on a machine with a load average of 90).

That fallback has a risk. In an experiment with a later trigger, 64 servers on a machine with a load average above 200 filled their
disks and made no progress for seven minutes, with the coordinator's CPU busy. We kept no log of it. By reading there were three
causes, fixed together: late pings made homes leave out servers that were only slow, and such passes end the full ones; abandoned
requests piled up behind passes that failed; and each waiting request repeated a pass that had lacked space.

## The cost of an overwrite in place

On disks that are 80% full, the backlog may reach 4% of the file, which is a few dozen fragments for each writer. So passes
are short and their fixed cost matters. CPU seconds of the median server for one checkpoint, with 32 servers of 10,000
fragments, one run each on a busy machine:

| | Fresh | After `rm` | After a truncate | In place |
|---|--:|--:|--:|--:|
| First version | 1.2 | 1.5 | 1.7 | 12.9 |
| Short listings, and one home asks for each region | 1.3 | | | 6.3 |

We did not measure those two changes separately. Much of the rest is the log's cleaner: with 16 servers of 50,000 fragments the
disks wrote 2.3 times as much as for a fresh checkpoint. A segment holds a moment of all ranks, and dies only when the slowest
has passed it. We guessed that the cleaner started too early, and that index flushes were too frequent. Making both lazier gave
2.0 and 2.3 times in two checkpoints, and no less CPU, so we dropped it. Freeing a whole range by a version cut and digests
would remove the descriptors from the passes, but not the cleaning; it is not built.

With 64 servers of 5,000 fragments the disks fill within half a second, and the overwrite took 14.9 s against 2.0 s. A trigger ten
times later did not lower its CPU time.

## Scrub

Each server asked for passes that began after its own scrub of a file had ended, so a wide file was reconciled up to once for
each server. Passes since the start of the scrub now serve them all. Each call also listed 512 files. With 4 servers, the CPU
time for each fragment during and after the scrub was 82 + 33 µs at 20,000 fragments a server and 93 + 29 µs at 200,000 in 0.2.0,
and is 47 + 12 and 71 + 0 µs (one run each, busy machine; in the last, the passes ended before the scrub did).
