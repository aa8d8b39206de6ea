# A slow etcd stopped I/O on open files

**Found by** a run on machines, and by a model-run test of the metadata path with etcd's disks at 35 to 100 IOPS.

**Symptom.** During 20,000 truncates, or a storm of creates, reads and writes of other, open files stopped for 30 to 130 s.

**Causes.**

1. Each page of file events cost a read of etcd, and a server counted its events as current only after the last page. It fell behind the burst, and then held all calls.
2. Clients copied each late call to every service, and sent all calls again after 20 s. The old ones still ran, and filled the limit of 65,536 calls that the servers shared.
3. A heartbeat took three to seven transactions. Its copies conflicted with it, the server discarded a reply after 5 s, and the service kept repeating the abandoned one.

**Fix.** Full pages come from the service's cache, and the revision of each renewal tells the server which events are older than that heartbeat. A late call gets no copy while all services are late,
a connection is closed only if a probe has no reply, and the calls of users have their own limit. A heartbeat takes two transactions and does not wait for events.
A service runs fewer operations of users while etcd is slow. [The design's entry](../slow-etcd.md) has the options that failed.

**Cost.** At 35 IOPS, about 75 creates a second instead of 350 between compactions. With replies that are 0.7 s late, 4,000 creates took 80 s instead of 22, [until the limit followed the disk](../slow-etcd.md#a-late-etcd-with-a-fast-disk). A paused service costs up to three probe latencies more while etcd is slow.

**Second fix.** Leases still lapsed from about 1.5 s for each transaction. A server now [extends its lease](../slow-etcd.md#extensions) each second while its heartbeat is late, which costs etcd no more than its healthy heartbeats.

**Limit.** Above about 3 s for each transaction, a server learns of new events or a new view later than a lease, and calls wait.
`SlowEtcdScenarioTest.OpenFileWorksBesideTruncatesWhileTransactionsTakeHalfALease` expects that failure.

**Tests.** `SlowEtcdScenarioTest`, `LateCallTest`, `EventBurstTest.FullPagesOfTheTailNeedNoRead`.
