# A slow etcd made healthy servers give up their shards

**Found by** an independent model-run stress test, with etcd's disks at 50 IOPS.

**Symptom.** A server with its storage in memory logged "too slow for handoff to hide" within 27 to 42 s.

**Cause.** A commit waits until its log position is published. That wait differs among servers, and it counted in the rate of their flows and the latency of their location records.

**Fix.** While appends mostly wait for a publication beside an idle disk, neither is evidence.

**What failed.** A slow link delays the publications too, and must still count. The share of buffers in transit did not tell the two apart: it fell below a half
every few samples, and a slow link was not detected in 2 s. The round trip to the peers does: the wait counts unless one of them answers within 50 ms.

**Cost.** No message or flush (counted). A server whose own metadata service is slow is no longer bypassed.

**Test.** `StallTest.SlowEtcdMakesNoServerSlow`

[Commit records](../commit-records.md) have since replaced this mechanism.
