# No etcd member could join after `--force-new-cluster`

**Found by** an independent model-run test of the runbooks.

**Symptom.** After the runbook "Rolled-back etcd", the first `member add` raised the quorum to two, and the new member never started.

**Cause.** An empty member waited for all configured peers, and named all of them in `--initial-cluster`, which etcd compares with the real members.

**Fix.** With `--join`, the member takes the list from the running peers, and waits only for the members in it. If it is not in
the list itself, it says so and waits. The runbook also no longer adds `join = true` twice to a file.

**Cost.** None.

**Test.** `EtcdMemberTest.MembersJoinInTurnAfterAForcedNewCluster`.
