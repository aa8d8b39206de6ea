# Freeing overwritten data under immutable parity

## Problem

An overwritten fragment is still needed to reconstruct the other members of its group, and a
writer's group may still be in flight. Freeing must respect both (I14), return space within seconds,
and cost nearly nothing during a checkpoint without overwrites.

## Options

| Question | Options | Choice |
|---|---|---|
| When may a dead fragment go? | Only below the version floor: simple, but 15 minutes late. Or fence each file's groups at all holders: needs durable fences and a check on the write path. Or once its writer's group has been seen. | The last, with the floor as the fallback for failed writes. |
| Who decides? | Each holder for its groups; or one coordinator for each file. | A coordinator, since regrouping needs all homes' fragments at once. Requesters drive it window by window, so it keeps no queue to lose. |
| How are overwrites found? | A lookup for each write; or a scan of the written range later. | The scan. A write costs one update of an in-memory map. |
| What about fragments whose parity is in flight? | Wait until they are a few seconds old; or protect them anyway. | Protect them. It removed a timer protocol, and a later pass drops the duplicate. |

Only the chosen options were built.

## Holes in the first design

Each was found by reasoning, and is a weakened variant of `specs/freeing.pml` that fails. The full
model has 1.5 million states.

- "Free a dead fragment once a group lists it" is wrong if that group is the reconciler's own. The
  writer's group arrives later with a freed member, and its other members are acknowledged without
  protection. Hence `is_provisional` (`NO_PROVISIONAL_FLAG`), and the rule that a client never mixes
  the members of a group that it has sent with others.
- Fencing by the coordinator's incarnation is not enough. A request that timed out can free a group
  that the next pass of the same process keeps (`NO_PASS_FENCE`).
- A scan can miss a fragment that moves from an unscanned holder to a scanned one
  (`NO_RESTART_FENCE`).

The simulator then found that a bit flip in a trimmed copy, before its parity exists, was a
permanent error although the original was still there. Recovery now repeats the trim.

## Results

From one busy 32-core machine (load average 50 to 150).

Used space divided by live data plus full-width parity, after 20 rounds of 64 random unaligned
overwrites of a 16 MiB file on 5 servers; one run each, sampled about twice a second:

| Redundancy | Largest write | At the last write | Settled | Samples until then |
|---|---|---|---|---|
| parity | 32 KiB | 1.23 | 1.03 | 2 |
| parity | 512 KiB | 1.68 | 1.03 | 1 |
| none | 32 KiB | 2.26 | 1.01 | 2 |
| none | 512 KiB | 2.65 | 1.01 | 3 |

The thresholds (8% of a group, 4% of a window) were derived from the target of 1.3, not tuned.

After a plain checkpoint of 2 GiB on 4 servers, the servers used 0.09 to 0.14 s of CPU in the next
4 s, which includes the scan, against 3.7 to 8.5 s for the writes (3 runs).

Disk bytes per user byte, for 4 MiB calls from 256 processes on 64 disks capped at 25 MiB/s: the
records take 1.034. The disks wrote 1.051 in one run that saturated them, and 1.071 to 1.074 in three
runs in which the machine's CPUs were the limit. The difference is the header and padding of small
batches.

## A wrong guess: reclaiming can always wait for the clients

The first version deferred the scan by up to 30 s under load. A program that rewrites one 16 MiB
file in a loop then filled five 128 MiB disks and got `ENOSPC` in under 3 s, in all four variants of
the test. Now a range is also examined once the server has written an eighth of its free space, and
on a disk that is three quarters full, new writes wait while known overwritten data is freed. The
test writes twice the cluster's capacity without an error. We did not make writes wait for ranges
that are merely unexamined: a checkpoint on a nearly full disk would stop and go, and the retries on
a full disk could replace `ENOSPC` with a timeout.

The test then failed once under AddressSanitizer. The probable cause: writes waited at most 5 s, and
a coordinator with free space could pause for as long after each pass, with the file locked. Now it
pauses once for all callers, before a pass, and writes wait up to 15 s.

## Steady overwrites

On six one-core machines under 70 MB/s of random overwrites, the repair after a power loss did not end
until the load did, and 18 GiB were in use for under 1 GiB of live data. We found four causes, and did not
repeat the run on those machines:

- A home ran one pass at a time while clients were active. A pass mostly waits for flushes, and the
  coordinator pauses for the clients anyway, so it now runs eight.
- A repair's passes also compacted, and waited for the pauses that reclamation had earned. They now only
  protect and free, and have their own pause.
- Every window of a repair compared the digests again.
- A cached pass could wrongly satisfy a request; see [the simulator](simulation.md).

`bench/measure-reprotection OUT overwrites` kills all 6 servers in the middle of a minute of the history
checker's load. On a very busy machine, alternating three times, with all four changes together:

| | Protected after | Used 25 s later | Calls in the minute |
|---|---|---|---|
| Before | 5.9, 7.2, 6.3 s | 2,973, 3,057, 2,905 MiB | 32,506, 31,447, 29,536 |
| After | 3.7, 4.3, 4.1 s | 2,167, 1,705, 1,635 MiB | 31,955, 30,220, 24,777 |

The last run met a load average above 400. In one earlier pair of runs with only the first two changes, the
repair took 4.3 s instead of 8.5 s, and the used space stayed near 1,500 MiB instead of growing to 3,450.
