# The loss of an unacknowledged change stopped all calls

**Found by** the project's own fault runs, in 1 of 40 that crashed two etcd members 8 ms into a create.

**Symptom.** One of the two returned on a snapshot, and elected the lagging third. No client had seen the create, but every call waited for an operator.

**Cause.** The services and servers remembered revisions that the announced position did not cover yet: a service from its own commit or its poll, and a server
from its first heartbeat after a change. The members passed their check, and these witnesses then objected.

**Fix.** Every transaction reads which change is the last, and returns only once the position covers it. A service remembers the
change only then. A heartbeat that a server will store waits for the position too.

**Cost.** One more key in each read, and a status call to etcd by each service that sees a new change.

**Limit.** A server can store such a heartbeat up to a second before any server has flushed its position. If all hosts lose power in that
second and a member returns on a snapshot, the services can still ask for an operator.
`WitnessQuorumTest.TheLossOfEntriesPastTheSavedProgressIsNoRollback` expects that failure.

**Tests.** `RollbackTest.TheLossOfEntriesPastTheAnnouncedPositionIsNoRollback` and `NoServerWitnessesAHeartbeatPastTheAnnouncedPosition`.

| Option for that limit; none was built | Why not |
|---|---|
| A server stores the heartbeat only once it has saved the progress | For 2 s more, no disk would know of a failover that etcd then loses. |
| A service ignores the heartbeat if etcd has a later change that a server has reported | Servers take over the changes of a history that was wrongly confirmed, so a returning witness could no longer reveal that. |
| A server stores the writer and the revision of the change that the heartbeat has shown | That is exact, but needs a new field in the reply and a new variable on the disk. |
