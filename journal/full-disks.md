# Overwritten data filled the disks, and a full cluster stayed full

## Problem

`stripeflow check --new-cluster DIR --duration 30min --seed 11 --capacity 512MiB` filled disks of 460 MiB
with 240 MiB of files in the whole cluster. Restarted without load, every server stayed `rebuilding`
([the run](history-checker.md)).

## The leak

We expected passes that are too slow, or that faults interrupt. Sampling `used_bytes` every 10 s showed
something else: each disk's minimum rose steadily, and fell only when that disk was emptied or its index deleted.

A fragment whose writer's group no pass has seen stays until the version floor passes it. Those are the
fragments of failed writes (14% of the writes in that run timed out or were cancelled), and all members of the groups on a
lost disk. The floor advances after 17 minutes of one process's uptime, and the check restarts each server
about twice a minute. So it never advanced. The simulator missed that because its lifetime is 10 or 30 s, and
it checks space only after the faults.

| Option | Judgement |
|---|---|
| Carry the uptime across restarts in the log | Still 17 minutes of garbage, and an emptied disk starts again. |
| A short floor; slow writers confirm their members after the parity | A live client would store incomplete groups, and a disk lost then gives `EIO`. |
| A fence by log position at the holders | A restarted holder forgets it, so it needs a record in etcd. It would also help servers that never restart. |
| **The incarnation fence** | Chosen. It exists, is durable, and is available exactly when the floor is stuck. |

Only the last was built. Holders already refuse a group with a member that an earlier incarnation acknowledged.
What is new is the writer that then sends the fragment again; `specs/restart_fence.pml` has the four rules, and
fails without each. A fenced fragment's new group is still provisional, since the fence can end.

The fullest disk, at its lowest in each two minutes of that check, in MiB. One run each on a very busy machine, with all
changes of this page up to the first 100,000 seeds together:

| | Minutes 0 to 2, 2 to 4, and so on | Peak | Written | Calls with `ENOSPC` |
|---|---|--:|--:|--:|
| Before, 8 minutes | 179, 337, 345, 372 | 460, full | 22 GiB | 594 |
| After, 30 minutes | 117, 98, 103, 87, 95, 73, 117, 62, 135, 78, 69, 185, 90, 122, 168 | 330 | 123 GiB | 0 |

Without faults and on large disks, passes kept up before the change too. Under 80 MiB/s of the check's writes for two
minutes, the cluster's use peaked at 3.4 GiB before and 3.5 GiB after, since a range waits up to 30 s for its examination.
The later peaks were higher after the change: 2.5 to 3.2 GiB against 1.7 to 2.4. Idle, 784 and 724 MiB remained of
9.3 GiB written, for at most 240 MiB of files. Failed writes still wait for the floor there.

## The deadlock

`FullClusterTest.FreesOverwrittenDataAndBecomesHealthy` reproduces it in the simulator. The first four rows
were found by reading and fixed together, so we do not know which of them the real run met.

| Cause | Fix |
|---|---|
| A pass first restored missing and handed-off data, and failed there before it freed anything. | `ENOSPC` is an outcome of the restore, and the pass goes on to free. |
| The caller repeated the first window that failed, and never reached the garbage in later ones. | It continues, and then returns to that window. |
| Clients could use the last byte, and copies needed 2% of the disk free. | A reserve, and windows that shrink to it. |
| A full-width group has one possible holder. | It is split. |
| Every value behind an unprotected fragment was kept, and on a full disk the latest one usually is unprotected. One seed of 2,500 kept 2.6 MB for 0.25 MB. | Only the latest protected value is kept. |
| Passes built parity for the fragments of a write that waited for one full home, and the only possible holder was that home. Writing 80% of the capacity right after a truncate failed in 3 of 40 seeds. | An urgent pass leaves them to the writer. |
| That write still failed in 10 of 500 seeds. Passes stopped being urgent before the writer had caught up. And a pass freed a writer's group whose member stayed in a provisional one, so that member waited for the floor again. | Passes stay urgent for 15 s, and the writer's group stays until the other one goes: 0 of 400 with both. |

Reading also found that a pass without space freed a group whose dead member was at a delegate, although it still
protected the other members.

Three changes of scheduling were not measured separately. A failed pass waited 30 s under load for its retry. One
pass that waited for a server held up all other jobs of its home. And a coordinator with free space paused for its
clients while the requester's disk filled. With them, one handoff test exceeded its 30 s: a disk of 32 KiB/s counted
as idle while a client's records waited seconds for it, so passes competed with them. Pending records now count as
activity. That write takes 19 to 28 s, against 22 to 26 s before.

## When a write gets ENOSPC

A deletion reaches a server with its next heartbeat, so a write right after `rm` failed. Making `unlink` wait for
the servers would let one paused server block it. Instead a server that is about to answer `ENOSPC` fetches the events
and runs its pending passes, and the client retries. That costs nothing until a disk is full.

Counting dead fragments alone was not enough, because only a pass finds duplicate parity. Waiting until the deadline
turned `ENOSPC` into a timeout in 2 of 1,200 seeds, where the version lifetime ended the write before its own timeout;
the wait ends at three quarters of the shorter one.

Writes used to wait for every pass on a disk that is three quarters full. With one server paused, an overwrite of 1,000
bytes thus stopped all writes to another server for 10 s. They now wait only while the passes would more than double the free space.

## A repair's passes over garbage

Seed 6032496 had pages of one fragment, so a repair made one pass for each dead fragment of a home. The page bounds
the data that a pass moves, and dead fragments move none. A window now extends over them, within the memory that a set
of 64 servers needs anyway: to 2,048 fragments instead of 512 by default, and to 10 or more with pages of one. That
seed does not replay on later commits; a directed test frees eight pages in one pass.

## The simulator's checks

They had hidden the deadlock: with a full disk they accepted `rebuilding`, and skipped the check of space. Space must now
settle on full disks too. The repair mix's disks had been enlarged from 16 to 128 MiB after two seeds filled them; half of
its seeds have 16 MiB again, and allow `ENOSPC` only while the faults last.

The first 100,000 seeds with these checks had five failures:

| Seeds | Cause | Fix |
|---|---|---|
| 7039619, 7080474 | Each new examination of a range restarted the 15 s for which writes wait on a nearly full disk, so one timed out. | The wait is also bounded for each write. |
| 7036347 | A pass waited for a server that had lost power, with its file locked, until long after that server was back. | A new incarnation ends the connection to the old one. |
| 7047666 | Without parity, a pass that lacked space required a group behind each replacement, and so freed nothing. | It needs none. |
| 7022289 | A mistake in the new check: a second delegate rightly keeps its copy while the home is full. | The check allows it. |

A temporary plan that gives every seed small disks and large calls found one more: a single handed-off fragment that
its home had no room for kept the whole window from getting parity, although the holders had room.
The next 100,000 seeds had one failure, 8001961, again in the check: it left handed-off data out of the limit for parity.

## A reserve that is used up

Seeds 9,000,000 to 9,100,001 had five failures on 01f6f00, and the same range has these four on 48b9bad. All have disks of about
400 KB, whose reserve is one to three chunks. They hold 2.1 to 3.1 times their visible bytes, and the check allows 2.

| Seeds | State |
|---|---|
| 9079425, 9084732; probably 9062153 | Every disk is full, reserve included. Live fragments have no group, so I14 keeps what they hide, and there is no room for the group that would free it. |
| 9057402 | One home has no room for its handed-off data. Its members pin their groups, and so the dead members on the other servers. |

With that check skipped, all four passed the later ones. We classified each stored byte by liveness and by its groups:

| Seeds | Dead bytes without a group, of all dead ones | Fix |
|---|--:|---|
| 9062153, 9079425, 9084732 | 89%, 80%, 67% | I14 got an exception: such a fragment goes if its replacement is on the same disk. `specs/ungrouped_freeing.pml` compares that with a system that never frees, and fails if the replacement may be at a delegate. |
| 9057402 | 4% | Two fixes. A plan without space counted a group with a member at its delegate as no protection, although every handed-off write is acknowledged with one. That alone left 684 of 739 KB. And with pages of one fragment most groups crossed a window's bound, where a member counted as live; a pass now asks the homes about those members too. |

We did not build the other option, keeping half of the reserve for groups that free more than they take. It takes room from
the repair of a full cluster, and cannot help with a reserve of one chunk. `exhausted_reserve_test.cc` builds both states directly.

The fifth, 9099617, was an `EIO` and is fixed. A failed write's fragment had a read error during a repair and got a placeholder.
The repair's retry compared digests, which count a placeholder as parity, and so never replaced it.
Digests now ignore placeholders. The index's member entries have no room for a flag, and looking up each member's group would
triple the scan, so a placeholder takes an id below 2^44. One ordinary group in a million does too, which costs a repair one pass.

A plan with small disks and large calls in every seed then failed once in 3,000 seeds. A failed write's fragment had a read error
during another server's repair and got a placeholder, and its disk was rolled back 0.2 s later, which left `EIO`. A placeholder
matters only once the repair has ended, so only its last pass builds one now.

Seed 5607753 later showed that a quarter of a write's time is too little after the wait for space: a backoff of 2 s and the parity on
slow disks turned a write that had found room into a timeout. The wait now ends at half.

## ENOSPC on a server that never restarts

`stripeflow check --new-cluster DIR --capacity 512MiB --seed 21 --servers 4 --faults flip-bits,delete-index,roll-back-disk,empty-disk`
had 43 calls with `ENOSPC`. Sampling `used_bytes` showed three disks near 100 MiB, while the one that no fault had hit for
three minutes rose to its 446 MiB, and fell to 165 at its next restart. It was the leak at the top of this page: the incarnation
fence helps only the home that restarts, and the other homes' groups are lost with each emptied disk.

| Option | Judgement |
|---|---|
| A version is final at its write's deadline | Fixes this check, whose timeout is 3 s, and not a job with the default timeout. |
| Clients report their oldest unfinished version | Work for every write, and nothing for a client that died. |
| A fence by log position | A size mark can raise an acknowledgement's position past the fence, and a restarted holder must fetch the fences. |
| A short lifetime for every write | Under overload, every write would need another round. |
| **A fence by the write's age, raised on demand** | Chosen. A restarted holder refuses the writes that are older than itself, so nothing is stored. |

A refused writer pins its members, which exempts them, so it is refused at most once. `specs/writer_fence.pml` has the rules.
Our first version passed overlapping key ranges to the holders, and their listing never ended; one of 400 seeds found it.

| 8 minutes, one run each, busy machine | Written | Fullest disk | Calls with `ENOSPC` |
|---|--:|--:|--:|
| Before | 56.0 GiB | full | 77 |
| After | 54.5 GiB | 358 MiB | 0 |

## ENOSPC while a disk is absent

A 30-minute check with `--seed 36 --servers 5 --faults lose-servers,drain,kill-client,pause-client,slow-server` had 16 calls
with `ENOSPC`. Its logs were gone, and nine minutes of that seed had none. With disks of 256 MiB, five came in the fourth minute, on a
disk that held 221 MiB for about 70 MiB of live data. So we stopped one server for 70 s under that load and sampled `used_bytes`: it rose
steadily from 120 to 200 MiB on each survivor, and fell to 100 the moment the shard was rebuilt.

While a disk was absent, a fragment was freed only if a pass had seen its writer's group, because that group might be on the absent disk.
A failed write has none, and 9% of that check's writes time out. The load also starved the rebuild, so an absence could last minutes.

An absent disk accepts no group, so the rule is needed only for fragments from before the absence. Each home notes its next version
when a pass first names the absence (`specs/absent_versions.pml`). What stays is now bounded by the data at the failover, not by the
traffic since. In the same experiment, the survivors then stayed between 106 and 154 MiB, with no trend. The 30-minute check
with seed 36 then made 731,563 calls under 468 faults, with no `ENOSPC` and at most 340 MiB on a disk.

The other way to `ENOSPC` remains, and is intended: a write waits for space for half of its timeout, 1.5 s in that check, and passes wait
for a stopped server until its lease ends.

## The overwrite that stalled for seven minutes

[name-reuse.md](name-reuse.md#a-paused-server) lists three causes that were found by reading. They were not the whole cause. We imitated the
overloaded host in virtual time: at any moment a random 35% of 16 servers are paused, each for at most 1.5 s, while 16 writers overwrite
disks that are 80% full. Nothing was freed for 75 s, then for minutes, and writes failed with `ENOSPC` after 390 s. With 64 servers and
10% paused, the overwrite stopped in its fourth second.

It was a livelock. Some ping was always late, so some home asked for a pass without that server. Such a pass ends the full passes over its range,
and frees nothing, because every row needs the server that it leaves out.

| Option | Virtual time for the overwrite |
|---|---|
| As it was | Not finished after 938 s |
| No passes without a server | 108 s and 241 s, but a paused server then stops all freeing, against promise 5 |
| A dry run before such a pass | Not built: one freed record would still end a pass that frees a thousand |
| **No such passes, and [freeing without a pass](whole-overwrites.md)** | 207 s and 265 s, with no error. Chosen; it needs only a group's own servers, so the pings went too. |

## Jobs that ended as if finished

| Seed | State | Cause | Fix |
|---|---|---|---|
| 92144785 | Handed-off data never returned | A transient read error at the delegate counted as a loss | The job is repeated |
| 92221343 | Half of a home's bytes stayed dead | The last pass ran while the file system was full, so trimming seemed worthless | Such a pass is repeated |

## A writer's group that stayed after its holder returned

`simulate --focus failover --replay 116241384` failed at 89e87f1, as 1 of 100,800 seeds: 4,096 bytes of parity were never freed. No data was
at risk. We first suspected the truncate's purge, which had caused a similar leak. A trace of the passes showed that it took no part:

1. A write's group on server 3 had two members. A truncate hid one, and server 3 was paused and failed over.
2. The rebuild gave the live member a provisional group. A later pass fenced the writer and freed the dead member, which ended the homes' jobs.
3. Server 3 returned with its disk. Its repair's pass found the old group incomplete, but kept it as the live member's last final
   group (`KeepIfLastFinalGroup`), and reported its offset as deferred.
4. Only the jobs of `ChangeTracker` repeat a pass for deferred offsets. A repair ignores them, so no pass followed.

| Option | Assessment |
|---|---|
| The repair queues a job for its deferred offsets | Not built. Every write in flight defers offsets, so a repair under load would be followed by passes over most of a file. |
| **A group with a freed member is not kept as the last final group** | Chosen. Such a group can reconstruct nothing, and `DecideGroup` has already found that no fragment needs it. |

The cost: if the remaining member is overwritten while it is young or pinned, it waits for the writer fence or the version floor, as it
did before the holder returned.

Not reproduced, and found only by reading: a repair still ignores deferred offsets, so a last final group that has all its members but
violates I19 could stay in the same way, until the next pass over its offsets.
