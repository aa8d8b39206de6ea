# An etcd member on an old disk panicked if its link lost packets

**Found by** a model-run test that checked a record of clients' calls under faults.

**Symptom.** `panic: tocommit(161) is out of range [lastIndex(137)]`, within 1 to 7 starts with 30% of the packets lost. The next start succeeded.

**Cause.** The start-up check moves the leadership, because the old leader believes that the member has the entries. A heartbeat that it had queued could still arrive before any message of the new term.

**Fix.** Before etcd starts, the check logs the new term and a vote for its leader, so etcd ignores the old leader.

**Cost.** One flush in such a start.

**Test.** `EtcdMemberTest.AnOldCopyStartsPastTheTermOfTheLeaderThatItAcknowledged`.
