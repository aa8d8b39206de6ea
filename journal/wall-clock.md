# The wall clock

## Problem

A model-run test with libfaketime found four faults after a backward step: a restore [lost a file](bugs/restore-after-clock-step.md),
a backup [deleted itself](bugs/backup-deletes-itself.md), an overwrite [kept the file's times](bugs/slow-clock-keeps-modification-time.md),
and a rebuild waited for as long as the step. No simulated or injected fault had ever changed a clock.

## Every use in `src/`

Leases, sessions, the expiry of requests and orphans, return delays and all timeouts already used the monotonic clock.

| Use | What a step did | Now |
|---|---|---|
| File ids | A restore issued ids below the watermarks. | A counter, which a restore raises to its generation. |
| Generation and revisions after a restore | A second restore counted as a rollback. | At least 2^42 above the backup and above every reported generation. |
| Permission versions | A mount kept a mode that a restore had undone. | A counter, from the generation on. |
| Names of etcd backups | The rotation deleted the new one. | Each name sorts after all present ones. |
| Rebuild delay | It grew or shrank by the step. | `RebuildTimer` adds up monotonic time in etcd. |
| A stopped etcd member's check for a rollback | With a fast clock it joined, and lost its changes. | It looks for the rollback's record in its own files. |
| Start of a certificate's validity | A host more than a day behind could not connect. | 1970. |
| Times of writes, truncates and `utimensat` | The latest time hid later changes. | Above all times that the client has seen of the file. Size queries [tell the servers](bugs/slow-clock-keeps-modification-time.md) what others have seen. |
| The limits that servers and services put on those times | A slow server hid writes. | Deleted. A client follows the service's clock in both directions. |
| End of a drain's copy | The operator's clock decided which writes counted. | The clock of the copy's writes. |

These uses remain. The effects are from reading.

| Use | Effect of a step |
|---|---|
| Times of creation, of changes of attributes, and of directories | They show the service's clock, like those of ext4. |
| A further lower bound of the generation | None: the other bounds suffice. It covers the ids of release 0.4.0, unless that ran more than 50 days ahead. |
| Rate limits of unreachability reports and of the floor of the file ids | They use the absolute difference. A step adds or delays one write; services that disagree write more often. |
| A mount's choice between two concurrent replies for a directory | It can keep the older one until the attribute timeout. |
| The stamp of an etcd member's directory | A copied log whose time is in the future passes as a snapshot of the file system, for which the other checks exist. |
| End of a certificate's validity | None below 30 years. |
| gRPC deadlines | A step at the start of a call changes that call's timeout. |
| Logs, and the checker's history | They are only printed. |

## Generations

| Option | Verdict |
|---|---|
| Add the next file id to the servers' snapshots | It changes their format, and a snapshot can precede the previous restore's jump. |
| Derive ids from revisions | A restored 0.4.0 cluster has revisions near 2^51, and a block has 2^14 ids. |
| **Continue everything from the generation** | Chosen. Each server already stores the generation in its log, and reports it. |

A history must stay within 2^42 revisions and 2^28 blocks of ids of its backup. 1,000 restores stay below 2^53.

The first version failed three tests: a server of a higher generation marked etcd as rolled back before its report could raise
the generation. While a restore is pending, such a server now waits. Two restores of one backup would also have got the same number, so
32 random bits are added.

## Rebuild delay

A timer in each service alone would never end if the services restarted more often than the delay. They therefore save their count once a minute, in
the field that held the time of the failover. A shard that is failed over during the upgrade starts its delay again.

## Faults

Half of the simulator's random runs step the clock of one host or of all, by 1 ms to a year in either direction. `check` has
`skew-clocks` and `step-clocks`. It injects offsets through a shared file, because libfaketime is not installed at a site. etcd's own clock is not stepped.

## Cost

All counted, none measured.

| Case | Cost |
|---|---|
| Restore of a backup that lacks an earlier restore | Up to 1.1 leases |
| A failed-over shard before its rebuild | One etcd write a minute |
| Start of an etcd member, after any rollback | A scan of its files up to the record |
| The library opens an existing file for writing; `utimensat` and `futimens` | One size query, for at most 250 ms |
| A write that finds a future time on a server | One more size mark |
| The first write of an open file after a restart of its server; with incarnations above 1, also through an imported handle | One size query, for at most 250 ms |
| A write after a size query from a faster clock, for a file in the same bucket | One size query and one lookup, for at most 250 ms |
