# A restore left etcd's revision below its earlier value

**Found by:** an independent model-run test of the log positions.

**Symptom:** After 15 s of writes and a restore, the revision was lower than before. Views, truncates, events, seals
and the files that repairs skip are all ordered by revision. Reaching a recent value took one transaction for each revision.

**Cause:** Since the fix for short rollbacks, each commit of a server's log adds a revision. The servers store the
revision only after a change of a name, and the restore added just 4,096 to theirs.

**Fix:** The services add an offset to etcd's revisions (`RevisionMapper`). `accept-restore` sets it with one key, so that
revisions continue from the Unix time in microseconds. That needs no witness. If the clock was set back,
a reported revision sets a higher offset. etcd 3.4.23 cannot set its revision, and its restore cannot either.

**Cost:** Each transaction reads one more range, which has a key for each restore. etcd's format is 6.

**Tests:** `RollbackTest.RevisionsRiseAboveThoseThatNoServerHasWitnessed` and
`RollbackTest.ARestorePassesAWitnessThatIsAheadOfTheClockInFewTransactions`.
