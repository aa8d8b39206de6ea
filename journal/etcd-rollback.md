# Old etcd disks and stale reads

## Problem

An independent check put an old copy of one member's directory back while a second member was down.
The old member voted for the third, which had missed the last commits, and the previous checkpoint
came back under the current name. The metadata service made it worse: it took a server that was ahead
of etcd as the sign of a restore, and silently raised etcd's revision.

Separately, etcd issue 20418 ("Stale reads caused by process pausing", fixed in March 2026) applies
to Debian's 3.4.23: `requestCurrentIndex` in `etcdserver/v3_server.go` resends a ReadIndex request
under the same id. A stale "no such file" became a tombstone in catch-up.

## Keeping an old member from voting

Seen from the two members that are up, "the third is dead and my disk is current" and "the third is
down and my disk is old" are the same state. Something else must tell them apart.

| Option | Outcome |
|---|---|
| Every restart waits for all peers | Safe, but a power loss after which one host stays down needs an operator. |
| Wait some seconds for the absent peer | Only moves the window. |
| Compare the member's revision with the servers' before it votes | The member has no key and no addresses of servers, and etcd 3.4 answers no client before it has a quorum, so we would parse its database. [Built later](#snapshots-of-the-block-device), with log positions. |
| **The change time of files** | Chosen. No copy can preserve it. A stamp file catches whole copies; the log's own times catch `rsync`, which skips the unchanged stamp. |

A member with copied files waits until the others commit an entry without it. From then on it is an
ordinary lagging follower, except that the leader remembers what it acknowledged and sends a commit
index past its log, on which etcd panics. So the check moves the leadership first.

## Snapshots of the block device

A snapshot keeps inodes and times, so such a member still voted. The services then refused the result, but
every call waited for an operator, although the third member had all the data. The two members that are up cannot
tell this state from an ordinary restart, so the evidence must come from outside etcd.

| Option | Outcome |
|---|---|
| Compare revisions | A stopped member's database lags its log, and the last entries of the log are not known to be committed. A current member would look old, and wait for ever. |
| A position for each member, as storage servers publish theirs | A follower reports entries before it has flushed them, so a power loss makes it look old. |
| A file of each metadata service | It shares its host, and therefore the snapshot, with a member. |
| A variable in each server's store | A server opens its store only after etcd has told it the chunk size. |
| **The committed (term, index), in a file of each storage server** | Chosen. It is durable on a majority, so it never blocks current disks. The member reads the end of its own log from etcd's WAL. |

A member that was merely down is behind that position too, and must start if its peer is current. The status call
cannot say so: etcd serves no client before its first quorum, and reports the commit index, not the end of the
log. But a member without a leader posts a pre-vote request with exactly that value to the peer port, on which
the waiting member listens. That request also proves that no leader remains which remembers the member's acknowledgements.

The member has no key and knows no service, so the services post the position to its client port. They get it back from
the servers through a call that needs no etcd. That call is delayed until the position changes, and each change answers one server:
answering all would cost 1,000 messages for each `mkdir`.

With all members present no position is needed, since the longest of the three logs has every committed entry. The
earlier rule started copies by index, which was wrong if the running member was the one that lagged.

Cost: a restart with one member absent takes 3 s longer, and each restart beside a serving majority moves the leader.
`member_test.cc` takes the snapshot of a real loop device.

## Not serving a rolled-back etcd

Any rollback of a single member passes these checks. The services
therefore compare etcd with witnesses. Comparing the global revision is not enough, since any write to
the old etcd raises it. A server compares the revision of its own lease key, which only its own calls
write. It stores that revision only when a marker key shows a real change, so idle disks stay idle.

A new service knows nothing, so it waits for lease renewals. That costs up to a heartbeat interval
after its start, during which the other services answer.

**Wrong guess: a running service has seen enough to notice by itself.** Under load, a test with three
services got `ENOENT` from one that had not seen the lost `mkdir`, after heartbeats had raised the old
etcd's revision past what it knew. The same run showed the reverse: services had remembered revisions of
the wrong history, and refused the right one. Now every election withdraws the confirmation, each
transaction compares the key that holds the verdict, and witnesses advance only with real changes.

A change of the last heartbeat interval is not in these witnesses, so each change now
[waits for storage servers' disks](bugs/etcd-snapshot-lacks-last-change.md).

The history checker has a new fault, `roll-back-etcd`. Applied to 0.2.0 (`--seed 12`), its first injection
reported `ENOENT` for an acknowledged name.

## The position lagged the acknowledgement

**Wrong guess: a position that is sampled "within milliseconds" of a change is early enough.** On a loaded host,
`roll-back-etcd` killed both current members between the reply to a create and the status call. The snapshot and the
lagging member both reached the previous position and elected a leader. The services noticed the loss and refused all calls.
It recurred once in 85 injections (`check --faults roll-back-etcd,kill-cluster,kill-etcd,pause-etcd
--fault-interval 200ms`, six runs at once): a service had seen revision 201, and all four servers had stored the position of revision 200.

| Option | Outcome |
|---|---|
| Sample sooner | Only narrows the window. |
| Announce "unknown" while a seen revision has no position | No latency, but if one member is dead and the leader crashes after a commit, two current disks wait for ever. |
| Derive the index from the revision | Reads add entries without revisions, so the result is too low. |
| **Acknowledge a change after its sample** | Chosen. Concurrent changes share a status call. A retry that finds its request record waits too. Each change takes one more round trip to etcd, without a flush; earlier figures for creates and unlinks lack it. |

Two faults remained, and were fixed later: [a lost change that was never acknowledged](bugs/unacknowledged-change-stops-services.md), and
[a snapshot's vote for the lagging member](bugs/etcd-snapshot-votes-for-lagging-member.md).

## Stale reads

| Option | Outcome |
|---|---|
| Confirm only the reads that lead to a deletion | Leaves wrong lookups, and every new caller must remember it. |
| Reject slow reads, or reads of an old term | The stale answer can be fast, and a service may not know the new term. |
| **Send every read through the log** | Chosen. A transaction that deletes an absent key is replicated and adds no revision. |

Range reads stay out of the log, because 3.4 visits every key of the range whatever the limit, and
every member would do so while all writes wait. They follow a logged barrier and must reach its revision.
