# A second restore marked recovered copies as damaged

**Found by** an independent model-run test of the runbooks.

**Symptom.** A drain copied a file after a backup. The backup was restored with `reclaim --recover-copies`, and two disks were replaced in
turn. After another restore the file gave `EIO`, although both repairs had rebuilt it.

**Cause.** A repair records the files that it skips by their creation revisions. A recovered copy is in etcd under a new revision, while its
first one stays among the discarded revisions, so the next restore counted it as skipped on each replaced or rebuilt disk.

**Fix.** etcd lists the ids of the recovered copies that it has. The end of a repair stores them in the server's record as exceptions, and a
new loss clears them.

| Rejected option | Reason |
|---|---|
| One id range around the recovered copies | It can include files that were skipped, which would read as holes. |
| Give a copy the state of its original | The original is also in etcd while the copy is not yet recovered. |

**Cost.** etcd format 6. A list has at most 1,024 ranges of consecutive ids, because every server stores it with the membership.

**Beyond that bound,** further copies at first counted as skipped, without a warning. The recovery now refuses them. The list serves only the restore of another backup, and `reclaim --delete`
gives that up and deletes the list, so `--recover-copies --delete` recovers any number. An unbounded list would exceed a message, and then block failovers. Merging ranges would turn skipped files into holes.

**Tests.** `RecoveredCopyTest`, `MigrationTest.ACopyThatALaterRestoreCouldDamageIsRecoveredOnlyBeforeADeletion`.
