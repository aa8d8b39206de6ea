# An etcd member that missed `reclaim --recover-copies` refused to start

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A member that rebooted during that command exited with "the other members were rolled back". For that message, the runbook makes it the only member, which would discard all later names.

**Cause.** The command starts a new generation like `accept-restore`, and so recorded the time of a rollback that had not happened.
For the same reason, it would have accepted a real rollback just before its last request.

**Fix.** It keeps the recorded time, and waits while etcd counts as rolled back.

**Tests.** `EtcdMemberTest.AMemberThatMissedARecoveryOfCopiesJoins` and `AnOldDiskThatVotesIsNotServedAndTheCurrentMemberIsKept`.
