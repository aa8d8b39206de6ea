# A server that returned on a full file system failed reads

**Found by** an independent model-run test of the core.

**Symptom.** A server with a full file system failed over, and its shard got strided writes. After its return it stayed
`catching-up`, and reads that the acting owner had served gave `ENOSPC`.

**Cause.** The catch-up stores a record for each fragment of the absence, and a server without room for them kept its shard.

**Fix.** It gives the shard up, and the reads are retried. It returns when its file system has more free space.

**Cost.** The cluster lacks that disk meanwhile. If another domain is absent too, reads of the shard time out.

**Test.** `RebuildRoomTest.ServerWithoutRoomForItsCatchUpGivesUpItsShard`
