# No server failed over while others were added or restarted

**Found by** a model-run test of large clusters.

**Symptom.** A dead server stayed `unreachable` for as long as one server a second was added, or the servers of another pool were restarted in turn. Reads timed out.

**Cause.** The [delay for the last server of a common outage](last-server-of-an-outage-fails-over.md) started again whenever any server became live.
A server could also name guarantors in another pool, whose restart made its failover wait for the whole lease.

**Fix.** Only a server that was down when the lease ended, and that may share a file with the shard, causes the delay. Each does so once. Guarantors are in the same or a linked pool.

**Cost.** None.

**Tests.** `FailoverTriggerTest.AddedServersDelayNoFailover` and `RestartsInAnotherPoolDelayNoFailover`.
