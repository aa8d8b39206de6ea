# Catch-up after a crash or a lost disk

## Problem

A server must not answer from a disk that lacks acknowledged records (I11). A rollback to a copy
taken moments earlier cannot be told from a crash, so every unclean start has to ask the peers. That
must be cheap, because the common case is a power loss of all servers followed by the restart read.

The starting design had a scan with fences, parity sent after the data's acknowledgement, and a
catch-up position in the server's own log. It had not been model-checked.

## Holes found, and how

| Hole | Found by | Fix |
|---|---|---|
| A crash between the new incarnation's first batch and the logged catch-up position advances the position past the lost records. | Reasoning; `POSITION_NOT_KEPT` in `specs/catch_up.pml` confirms it | The pending repair is in etcd, written by the registration's transaction. |
| A copy taken during an earlier repair has a recent position but lacks older records. | The model, on its first complete run | A stale disk is scanned from position 0. |
| A rollback that looks like a crash also loses parity, and nothing replaced it. | Reasoning; `PROTECT_ONLY_IF_STALE` | Every unclean start re-protects recently written files. |
| A group that arrives late can list a fragment that was freed. The scan took its absence as a loss, so two plain crashes marked files as damaged. | Simulator, about 1 seed in 3,000 | Only an absent *live* fragment is a loss. |
| The mark of a double loss had one copy. The next lost disk erased it, and reads returned zeros. | Simulator, 2 seeds in 1,500 | Marks name their server, and the other damaged server keeps a copy. |
| An unrecoverable fragment whose parity was lost too had no record besides its home's. | Reasoning, and the simulator at 2 seeds in 25,000 | A placeholder group keeps its descriptor. |
| When every tombstone of a file was lost, the file read as empty and accepted writes. | Simulator | After such a loss, a server asks the metadata service once about each older file. |
| A delegate loses its disk before the write has parity, and the location record gives `EIO` for bytes that should have their old value. | Design review of the handoff model | The home fences the delegate everywhere, checks for a group, and revokes the record. |
| That revocation took the home's own lost disk for a second loss, and marked a file as damaged because a dead fragment's group had been freed. | History checker on real processes, with handoff | Only a live fragment, and a loss at a possible holder, mark the file. |

The first model had two holders, and a breadth-first search of it passed 19 million states
unfinished. One holder shows the same faults, and allows four faults in 5 million states.

## The stable position

After a crash, a peer reports only the files with records at or after its *stable position*. That is
right only if every server has since published a position, so that a disk which lacks an older record is
found stale.

| Evidence of that | Result |
|---|---|
| The view shows all servers as live. | Built first, and lost an acknowledged write in the simulator. During an outage of the metadata service nobody publishes, and nobody is marked as down. |
| Each lease was renewed after some moment. | A heartbeat can be delayed without bound, so it may carry an old position. `ANY_LATER_RENEWAL` in `specs/stable_position.pml` fails. |
| Ask every peer. | A million calls for each period on 1,000 servers. Not built. |
| **A barrier in the event log** | Chosen. Servers already publish the event revision with their position, so a published revision at or past the barrier proves a position taken after it. No stored format changes. |

## Making the common case cheap

All figures are from one busy 32-core machine (load average 50 to 260), with disks in memory unless a
cap is named. They are single runs unless a range is given.

**Members.** A holder keeps the highest position of each home over all its groups. After a plain
crash that is at most the disk's position, so no member is scanned. One killed server of 64, with
4,000 recent files, answers reads after 0.24 to 0.50 s.

**Layouts.** The first version looked up each recent file's layout on each restarted server. We had
estimated that as harmless. It starved the heartbeats, so servers lost their leases:

| All servers killed | Caught up, slowest server |
|---|---|
| 64 servers, 1,000 files, one lookup per server and file | 33.1 s |
| The same; the two peers with a file's marks look it up, in batches | 1.9 s |
| 64 servers, 4,000 files | 7.7 s |
| 256 servers, 1,000 files | 5.1 s |
| 1,000 servers, 256 files (a million connections on one host) | 28.2 s |

Batching and moving the lookups were applied together, and not measured apart.

**Re-protection.** Options for finding the parity that an undetected rollback lost:

1. Reconcile every recently written file. Built first. All descriptors go through the file's
   coordinator. On 64 separate machines, one shared file of 188 GiB kept all servers `rebuilding` for
   over 45 s, and the restart read ran at 76% of the disks' bandwidth. Each requester paused for the
   clients, but 64 requesters together never let the coordinator pause.
2. Ask each fragment's hinted holder. Not built: hints are wrong after a switch or a regrouping.
3. Let a holder acknowledge a group with old members only after its next heartbeat, so that only the
   last seconds are in doubt. Not built: it needs a change to the write path, and an index by time.
4. **Compare digests.** Chosen. Each server sums the hashes of its fragments and subtracts those of
   its groups' members, for each 16 MiB of local offsets. Only a range whose total is not 0 gets a
   pass. Each server pauses for its own clients.

With 16 servers and one file of 524,288 fragments, alternating three times, all servers were
protected 4.9 to 5.7 s after their start with option 1, and after 1.9 to 2.1 s with option 4.

**Recent ranges.** The digests still scanned whole files, so one write to an old file of a terabyte cost a
scan of all its index entries on every server.

| Option | Result |
|---|---|
| A digest for each range in the index | Helps after a power loss too, but adds an index write for each file and batch to the write path, and changes the disk format. Not built. |
| A position for each range in the index | Cheaper, but also a format change. Not built. |
| **The ranges in each server's memory** | Chosen. It costs one map update for each fragment. A server that has itself restarted reports whole files, so a power loss of all servers gains nothing. |

`bench/measure-reprotection OUT old-file` kills one of 6 servers after a 1 MiB write to an old file of a
million fragments. On a very busy machine, alternating three times, it was protected after 0.82 to 1.16 s
before and 0.28 to 0.48 s afterwards. The digests then covered 168 KiB of local offsets; we did not find out
where the rest of the time goes.

A checkpoint that is younger than `version_lifetime` is recent as a whole, and is still scanned as a whole.

### A power loss on every server, then the restart

On 64 machines the catch-up took up to 30 s when readers started with it. Four causes were found, in a profile of
64 servers on one host and in the simulator (`power_loss_test.cc`: 40 servers, 160 files, a read of each).

| Cause | Change | Without that change alone | With all |
|---|---|--:|--:|
| "Two lookups for each file" was wrong. A scan copies the marks to the requester, which then looks the layout up for its own requesters. | Only the mark's home looks it up. All holders still do if the cluster has more than 64 servers, or the requester has met 32 files without a local record. | 2,902 lookups | 320 |
| Each waiting size query looked up its file's layout, on every server, in the queue that the scans use. | It waits for the whole catch-up, unless the scans stall for 1 s. | 3,436 lookups | 320 |
| Re-protection took a reconcile call, a digest call and a commit for each server and file. | Whole-file digests of 16 files in a call, and shared commits. | 135 flushes on one server | under 8 |
| The wait for a late catch-up counted as busy time, so the server called itself slow. | The wait resets its rate. | flagged | not flagged |

Not measured alone: a state that an earlier peer has reported needs no index query, and a size query waits 2.5 s
instead of 0.5 s before its client must retry.

On a quiet 32-core host, 64 servers with disks in memory and 4,000 files of one fragment on each were killed and
started, without readers. Three alternating runs; times are those of the slowest server:

| | Before (cd7c319) | After (066feab) |
|---|---|---|
| Caught up, s | 7.1, 7.3, 7.0 | 3.6, 3.5, 3.7 |
| Protected, s | 11.8, 13.0, 12.2 | 6.8, 6.5, 7.3 |
| CPU seconds of all servers, recovery included | 318, 335, 325 | 185, 183, 206 |

Waiting readers were reproduced only in the simulator: on one host, `stripeflow bench` waits for its manifest until
the catch-up is over.

What remains grows with servers times files on each server: every peer lists every recent file for every requester.
Omitting copied marks from the scans would also end the extra lookups above 64 servers. It was not built, because a
copy cannot be told from a client's later write of the same mark. The digests still read every index entry of a fresh
checkpoint, but no data.

## Rebuild

| Disks | Rebuilt | Rate |
|---|---|---|
| 64 at 25 MiB/s | 64 MiB | 22 to 24 MiB/s from the server's start, 5 runs |
| 8 at 100 MiB/s | 320 MiB | 98 MiB/s |
| 8 at 100 MiB/s and 400 IOPS, peers reading one fragment at a time | 192 MiB | 25 MiB/s, 3 runs |
| The same, with the read cache's prefetch while clients are idle | 192 MiB | 56 to 63 MiB/s, 3 runs, not alternated |

The limit is the new disk, or the peers' IOPS. With 8 disks at 100 MiB/s, alternating three times, a
checkpoint wrote 655 to 687 MiB/s alone and 647 to 654 MiB/s during a rebuild.

### Reading the peers' logs in order

`bench/measure-rebuild`: 8 disks at 100 MiB/s, 4 GiB from 256 processes in 1 MiB calls, 512 MiB rebuilt, busy
machine. Rates include the 0.2 s of the catch-up.

| Variant, at 400 IOPS | MiB/s | What the peers did |
|---|---|---|
| 16 files at a time, by offset | 44, 48, 48; 62 once, on the first rebuild of a new cluster | 1.45 bytes read for each rebuilt byte |
| In version order across files, alone | 58 (a first rebuild) | |
| That, with 4 to 8 times the requests in flight | 44 to 58 | Still 400 operations for 30 to 40 MiB/s |
| Forced prefetch alone, in file order | 62, 63 | Read 1.3 to 1.55 times the rebuilt bytes |
| **Both** (chosen) | 79, 74, 77 | At their bandwidth cap |
| Both, with 4 times the requests in flight | 79, 79 | Not kept: it takes four times the memory |

We guessed that the order alone would do, and then that latency was the limit. The disks' counters showed
that the peers had turned prefetching off. Each store [judges it](read-prefetch.md) by its own useful
rate, but a rebuild runs at the rate of its slowest peer, so no single trial showed a gain.

The price is on disks without an IOPS limit. Each peer now reads its whole log, of which a rebuild needs
seven eighths on 8 servers, so the roofline falls to 87%. After the catch-up, that rebuild took 6.2 to
6.7 s instead of 5.3 to 6.0 s (three alternating runs). We kept it: the loss is about one part in the number
of servers, and the gain on arrays is 60%. Letting the rebuilding server choose, by the rate that it
sees, would remove the loss; that was not built.

Replacing the parity of a lost disk still passes every descriptor of a file through its coordinator,
one window at a time. For one shared file of many terabytes we expect that to take about as long as
the rebuild; it was not measured at that size.

## Double loss

We wanted `EIO` only for the fragments that are really lost. That is not possible: the lost parity
records were the only evidence of which writes existed, so any byte of the two homes may have had a
newer value. Both servers therefore mark all their bytes of the shared files.
