# Failover: an acting owner without a disk

## The problem

On 64 machines, one server lost at peak failed the whole checkpoint at its timeout, and the previous
checkpoint was unreadable until an operator replaced the server, although parity held every byte. A server
id was at once the issuer of versions, the directory of fragments and a disk, and every wide call needs
every id.

## Options

None but the last was built, so the figures for the others are estimates.

| Option | For | Against |
|---|---|---|
| The survivor's store also holds the shard's location records | The first plan. Durable, so its restart is cheap. | Every use of "this server" in the reconciler, the digests and the tracker becomes "this home". A delegated copy and an owned fragment have the same key. Parity must avoid the acting owner's domain too. Each write costs a commit on one survivor, which is what limits handoff on arrays (53% of healthy). |
| Sub-shards by stripe row over all survivors | No location records, and even load. | Versions, truncate boundaries and size marks are per home, so each becomes 63 of them. It changes the client's slicing and the stored truncates. |
| A second store in a subdirectory, filled by today's catch-up | Least new code. | It scans before it answers: about 5 minutes at 20 million fragments. |
| **A server without a disk, whose index is a cache** | Chosen. | One survivor takes the shard's small requests: two for each write, one for each read. |

The observation behind the choice: a handed-off fragment is already described twice, by its group at the
holder and by the copy itself at the delegate. If a listing includes copies, the home's location record is
only a cache. The acting owner then needs no log, no recovery and no rule about its own domain, it can move
again at any time, and it commits nothing. It is the unchanged `StorageServer` on another `Store`, so
truncates, size queries, passes and fences needed no second implementation.

The price: the copies of a failed write become visible when they are listed. Promise 2 allows that.

## What the model found

`specs/failover.pml` failed as first written (depth 44). A client stores a copy, tells the acting owner,
and then the delegate loses its disk. A load asks the holder, which has no group yet, and the delegate,
which has nothing and is the one domain that may lack records. Then the group arrives, the write is
acknowledged, and the cache lacks it. The request now names every server's incarnation, the holder fences
them all, and each must answer with the one that was named. `NO_COPY_FENCE` keeps the counterexample.

`specs/absent_parity.pml` records why reclamation is restricted. A pass cannot see the groups on an absent
disk. If it frees a dead member, and another member's disk is lost, then the absent disk's return no longer
helps, although only one disk was ever lost. Such a group is like one that a writer has in flight, so the
existing rule for those applies: free only what was seen in its original group. About 1/N of the dead data
waits. That missed [a fragment in two groups](repair-under-load.md#a-fragment-in-two-groups).

## What the simulator found

| Seeds | Fault | Fix |
|---|---|---|
| 3 of the first 1,000 | A returning server skipped one absent peer, which came back, and later skipped another. Both descriptors of a write were missed, and a read returned a hole. I had dismissed two absences in turn as impossible. | Only one domain may be skipped. The earlier one is scanned again. |
| 7 of the first 150 | A client noticed the move only after two probe intervals. | It refreshes the view each second while a probe is unanswered. |
| A directed test | Verifying a stale disk took longer than a lease, so the server lost its shard, registered again, and verified again, for ever. | A process verifies once. |
| 3 of about 16,000 | Not the product: a slow-disk fault set the maximum latency below a hung disk's minimum, and one operation never ended. | The simulated disk orders the two. |

## Policy

- **One domain at a time.** The rule that keeps answers right is in the loads, so a policy could let more
  shards move. But a second acting owner could serve no read, and new files leave dead servers out anyway.
  It also means that a mass outage or an etcd outage moves nothing.
- **An absent server uses up the fault budget.** A server that restarts at its published position no longer
  waits for a peer whose lease has expired. A rollback by less than a heartbeat during another server's
  absence is therefore outside the guarantee. The simulator makes such rollbacks only with failover off.
- **No space is reserved for the rebuild.** It would take a third of a three-server cluster from users.
  The rebuild waits instead, and `status` warns first.
- **The same port.** The first version listened on an ephemeral port, which a site's firewall blocks. The
  handshake now lists the acting owners of a port.
- **Crawling.** "Slow" alone is no reason to move: healthy servers are slow at times, and a move costs the
  redundancy. The server must also hold calls up: its loop's lateness plus its location commits take over
  twice the peers' queue delay. The first version used only the commits of the last half second. They
  come in waves, so it took 30 s on a starved CPU; it now keeps their moving average. It also returned
  after a fixed minute, in the middle of the restart, which then stalled for 116 s; it now waits until
  the shard is idle.
- **Drain without parity** still copies files. An acting owner can only list what other servers have.
  The same holds for a file that would keep fewer than two disks, since server sets never grow.

## On separate machines

Through `stripeflow run`, with disks of 100 MiB/s and one server lost at the peak of a checkpoint. No call
failed in either run.

| Servers | Slowest call | Write afterwards, MiB/s | Restart, MiB/s | Idle rebuild, MiB/s |
|---|---|---|---|---|
| 16 | 15.2 s | 1,250 to 1,370 of 1,470 | 1,471 of 1,581 | 40 |
| 64, with 4,000 files | 16.8 s | about 5,750 of 6,000 | 4,975 of 5,938 | 24, falling to 14 |

The target for the rebuild was 90. While groups are as wide as the cluster, the survivors read everything
twice, once to reconstruct and once for the narrower groups, which allows about 50 unless the second read
is cached. The rest was latency: 16 files at a time, and all data through the acting owner's 64 recovery
permits. It now takes 128 files, and delegates ask the holders directly. The table is from before that.

## A server that only its clients cannot reach

Such a server renews its lease, so nothing moved and calls failed at their timeout.

| Option | Why not |
|---|---|
| Clients relay through another server | Keeps the redundancy, but not if the server's storage network is down as a whole, which is the likely case. |
| Peers probe each other | Costs a mesh of probes, and misses a fault between clients and one server. |
| A quorum of clients reports | One rank that fails ends a checkpoint, so one client must be enough. |
| **One client reports, if all other domains answer it** | Chosen. A client with a broken link of its own fails that test, and moves nothing. |

The report goes through etcd into the view, and the server gives up its shard itself, so no new way to end a lease was needed. With the
server's port dropped on one host, the slowest call took 14.8 s. The return is a guess, since only clients can test it: each wrong one costs
another 14 s, so the delays double. Two directed tests relied on a partition that outlasts a lease, and now turn failover off.

Seed 92322558 showed an older gap. With three domains, a handed-off fragment leaves one for its parity. If that one then failed for good, the
write waited for it, although it did not need it. The fragment now goes home, and the delegate takes the parity.
