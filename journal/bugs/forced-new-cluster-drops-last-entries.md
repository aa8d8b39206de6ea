# Two histories of etcd with the same term

**Found by** `EtcdMemberTest.TheCurrentMemberIsKeptBesideARestartedOldOne`. With 16 copies at once it failed 16 of 192 runs, in two ways.

**Symptoms.** After `--force-new-cluster` on the one current member, the services refused all calls as after a rollback. Or that member started beside a rolled-back one, which merges two logs that differ.

The current members have held one election, so the old ones elect their leader in the same term. Temporary log messages showed the first two causes.

| Cause | Fix |
|---|---|
| A service withdrew its confirmation only when the term changed. One that had not seen the lost change went on serving the old history, and made changes there. It later missed those in the current etcd, and reported that as rolled back. Meanwhile it could answer `ENOENT` for an acknowledged name. | Before each confirmation, a service writes a key of its own, and its transactions need that write (`specs/reused_term.pml`). It also checks the last change that the servers have reported, since a renewal that was sent before that change may be repeated. |
| The move of the leadership, which separates the terms, fails while gRPC delays a reconnection. The services announced the entry anyway, and the current member took itself for a part of that log. | A member trusts the entry only if its term differs from that of the saved progress. Otherwise it waits. |
| With both fixed, 2 of 192 runs failed. A service that learned of an earlier history's last change only after its finding dropped the finding, as it must after a new change. | It keeps the finding while the progress stays in its term. |
| A member logs that an entry is committed only with the next one, and a forced start discards the entries past the logged commit. This was not seen to fail the test, but loses an acknowledged change. | `stripeflow etcd --force-new-cluster` first appends a record that commits the whole log. |
| A model-run test of that fix found that a log with a torn end, which was left to etcd, still lost the change (3 of 3 runs). | The record overwrites a torn one, which has a sector of zeros. A corrupt record stays, so that etcd refuses the log (`AForcedNewClusterKeepsTheEntryBeforeATornRecord`, `ACorruptRecordIsNotOverwritten`). |
| The same test started it beside the running member. The log's lock gave `EAGAIN`, so it retried without a pause, and forced a new cluster at that member's next stop. | It exits with an error (`AForcedStartBesideTheRunningMemberFails`). |
| A heartbeat that waited for a sample of the progress accepted one from the next leader, who may have lost it. The changed timing showed that in a unit test. | The wait fails when the term changes. |

An earlier guess, that a heartbeat follows the test's last entry, was wrong: with the services paused, 4 of 100 runs still failed.

**Result.** 320 of 320 runs pass, with 16 copies at once.

**Cost.** One write to etcd by each service after each election, one more key for each of its starts, and one more comparison in each transaction until the next change.
If the old members stop between the first finding and the move of the leadership, current members that return wait for `--force-new-cluster`.

**Tests.** That one, `RollbackTest.AnOldEtcdInTheSameTermIsNotServed`, `NoServerWitnessesAHeartbeatPastTheAnnouncedProgress` and `EtcdMemberTest.AForcedNewClusterKeepsTheLastAcknowledgedEntry`.
