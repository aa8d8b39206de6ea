# An etcd that lacked only its last changes was served

**Found by** reading the rollback checks, then reproduced on real processes.

**Symptom.** With one member: copy its directory, `mkdir`, kill etcd and the service, and put the copy back. The lookup gave `ENOENT`,
whether or not the storage servers had crashed too. In the simulator, a running service also missed a lost change if its next write got the same revision.

**Cause.** A server's evidence was its first heartbeat after the change, up to a second later. The committed position reached
disks as late, and only a starting member with peers compared it.

**Fix.** Each change rewrites a key of the service process that makes it, and the position names that key and revision. A client's call
returns once a majority of the servers, but at most four, have flushed the position. Registrations and heartbeats carry it, and a
service is confirmed only when too few servers are silent to be that quorum. Each transaction also requires the last known change, so
a service that knows it cannot write to an older etcd.

| Rejected option | Reason |
|---|---|
| One marker key for all services | A registration on the old etcd raises its revision, which hides the loss. |
| Compare the log position at the start of a single member | A deliberate restore has a new log, and etcd would have to wait for a service and a server. |
| Wait only for the connected servers | A model-run test showed that a restarted service then acknowledges changes before the first has reconnected. |
| One witness | A service would have to hear from every server before it serves. |
| A majority of all servers | 501 flushes for one `mkdir` with 1,000 servers. |

**Cost.** Each batch of changes, locks included, waits for one flush on the servers, and so does a lookup that runs beside it. With eight or more servers, of
which four have just died, an election delays names for up to a lease. etcd keeps one small key for each service process that ever made a change.

**Later.** Calls did not wait for servers that were down, until the witnesses became a [stored set](../etcd-witnesses.md).

**Tests.** `SingleEtcdMemberTest.ADiskThatLacksOnlyTheLastChangeIsNotServed`, `RollbackTest.AWriteToTheOldEtcdDoesNotHideALostChange`, `WitnessQuorumTest`.
