# `reclaim --recover-copies` stopped the cluster

**Found by** model-run tests of the operator's tools.

The command repeats the restore, so that the servers' repairs cover the copies before anyone can read them.

| Symptom | Cause | Fix |
|---|---|---|
| While a server was absent, all reads waited until the operator drained that server, even if it had failed over or was drained before. | Each restore marked every server as awaited, because a backup lacks the latest log positions. This one loses none. | etcd records the generation of a restore that follows no rollback. In it, a server that does not report stays awaited only if it already was. That is the state which `server drain` gave. It needs format version 9. |
| Calls waited for a time that grew with the number of copies. | The replacements ran one after the other, and each rewrote the list of recovered copies, which its staging had already written. | A replacement leaves unchanged lists alone, so 256 run concurrently. With 1,500 copies, the longest `stat` took 5.8 s instead of 31.5 s, of which 4.4 s are the wait for the leases (one run each, on a loaded host). |

**Still open.** The pause still grows with the number of copies, and `EOVERFLOW` remains beyond 1,024 ranges of ids. These designs were considered, and not built:

| Option | Objection |
|---|---|
| Create the records first, and name the copies after the repairs | A descriptor that stayed open on a copy would [read holes](recovered-copy-reads-holes.md) in between. |
| One restore for each batch of copies | Each verifies all disks, and uses 1,024 incarnations. |
| Merge ranges across the ids that no server has | Such a file can get data after the restore of a newer backup, and a later repair would count it as covered. Jobs' files also lie in the gaps. |

**Tests.** `LifecycleTest.CopiesAreRecoveredWhileAServerIsAbsent` and `MigrationTest.StagedReplacementsShareTheirRoundTripsToEtcd`.
`MigrationTest.ACopyThatALaterRestoreCouldDamageIsRecoveredOnlyBeforeADeletion` expects the `EOVERFLOW`.
