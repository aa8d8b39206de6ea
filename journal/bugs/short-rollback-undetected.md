# A rollback of less than a heartbeat was not detected

**Found by** reading the code, and then shown on real processes.

**Symptom.** Without parity, a data directory was replaced with a copy from just before an acknowledged write. The
server started, and returned the old bytes. With parity the same happened while the holder of the parity was absent.

**Cause.** The copy equals, byte for byte, the disk after a crash at that moment. The log's position left the disk
only with a heartbeat.

**Fix.** The store applies a flush to its index only once etcd has its position, so a rollback to any accepted position is exactly a
crash. Further flushes proceed meanwhile, and share the next write to etcd. While the metadata service is silent, a peer stores the position
instead, and a start after a crash asks the peers.

| Option | Why not |
|---|---|
| Delay only the clients' acknowledgements | A pass frees old parity on a peer's answer that the new one is stored. |
| A heartbeat for each commit | Several round trips to etcd instead of one. |
| Only etcd | Writes would stop at the start of a metadata outage, and at each election. |
| Only peers | A snapshot of a shared array, or caches that ignore flushes, take the peers' records back too. |

Which peers a start waits for is the subject of [a later fix](rollback-missed-without-peers.md).

**Cost.** With 4 servers in memory on a host with a load of about 100, three runs each: a lone 4 KiB write took 5.9 to 7.7 ms instead of 0.8 to 1.0, and 16
writers of 4 MiB reached 350 to 459 MiB/s instead of 498 to 557. etcd gets a write for each commit of each server, in shared transactions, so
its revision grows faster, and a restore has further to raise it. A server without a live peer acknowledges nothing during a metadata outage. A start after a
crash takes 1 s longer beside one peer that has just failed, and half a lease beside several.
A location record now passes through the queue of a slow link twice, which lowered the simulated throughput beside one from 85% to 70%. Halving
that queue's limit gave 91%.

**Tests.** `ShortRollbackTest.*`. The random runs now make short rollbacks with failover, without parity and beyond it.

[Commit records](../commit-records.md) have since replaced this mechanism.
