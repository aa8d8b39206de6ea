# A paused server stopped the freeing of overwritten data (partly open)

**Found by** the tests of full disks, and shown on real processes.

**Symptom.** Overwrites on a server that was 75% full got `ENOSPC` while another server was paused or absent.

**Cause.** An old fragment whose parity is on that server may still protect the other members of its group, once the server returns.
Only the holder knew those members.

**Fix.** A writer stores the id, the collector and the member count of its planned group in each fragment. While a holder does not answer,
the homes report their obsolete fragments to the collector, which releases them once it has counted all.

**Safety.** The condition for freeing is unchanged: every member is hidden by fragments that have had durable parity, and the home knows
that no pass has regrouped its own. Every group that the writer sends is a subset of the planned one, so none protects a live byte.
The difference is that the holder keeps a group whose members are freed, as after a rebuild. A scan can list those only as missing
fragments that are hidden, and a pass frees the group. `specs/obsolete_groups.pml` has the collector.

| Other option | Judgement |
|---|---|
| Free the fragment anyway | A second lost disk would then lose data although the paused server returns. |
| Store each group's members on a second server | A further record for each group, which must be freed too. |
| Passes that leave the server out | Not built. They cannot see its groups, and a member whose home it is needs a copy elsewhere first, which is the rebuild. |

**Cost.** Disk format 4: 13 bytes for each fragment and each member. One pass for each affected region when the holder answers again.
Those jobs are in memory, so if all homes of a group stop cleanly before that, its parity stays until the next pass or scrub.

**What only a pass can free** still needs the server or its rebuild: groups with a live member, concurrent small writes,
regrouped fragments, data from before the start of its home, and a group whose one report to the collector is lost.
While a server is unavailable, each disk that is over half full therefore measures that data:

- Once it exceeds the free space, the acting owner is asked to rebuild at once. The request is repeated each second and not stored, so it needs no etcd.
- From 1/32 of the capacity on, a write that finds the disk full waits instead of getting `ENOSPC`, and its timeout names the server.

The cost, counted: an index scan of the overwritten regions for about 1/17 of the time, and a rebuild that a short absence would not have needed. Healthy clusters pay nothing.
A first version let the waiting expire a lease after each measurement, so one slow request brought `ENOSPC` back.

**Open.** The writes wait if the rebuild is slower than they fill the disk. With `--failover off`, or without room or domains for a rebuild, they wait for the server.

**Tests.** `BlockedSpaceTest`, `UnavailableHolderTest`, `ReturningHolderTest`, `SeededBug.collector_releases_with_live_member`,
`ObsoleteExchangeTest.CollectorReleasesNoMemberWhileAnotherIsLive`.
`tests/known_issues/paused_server_stops_freeing.py` shows the wait without failover, and is expected to fail.

## What the change exposed

The new task shifted the simulator's random draws, and four checks that had passed by luck failed. None depended on the change.

| Failure | Cause | Fix |
|---|---|---|
| A random run kept a server drained | [A restore counted unnamed servers as one domain](restore-counts-unnamed-servers-as-one-domain.md). | See there. |
| A new file lacked one of five starting servers | The create went ahead once a majority had registered. | It waits for half a second after a restart while a server is down and has no acting owner. |
| An isolated acting owner kept its shard | It waited without a limit for other domains to save its failover, so it never reached the code that gives a shard up. | It gives up after a lease in which only its own domain has answered. |
| The rebuild of a full cluster of 4 MiB disks stopped at its last file, for 1 of 24 seeds | Three survivors were full while the fourth had 260 KB, since its old parity is freed only after the choices that it should have won. | Holders are chosen by free space, like delegates. Then 0 of 32 seeds failed, which proves little: some still end with an almost full disk. A full fix would move placed copies. |
