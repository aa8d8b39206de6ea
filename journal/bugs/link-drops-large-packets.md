# A link between two servers that drops only large packets stopped a repair

**Found by** an independent model-run test of the core.

**Symptom.** With a wrong MTU between two servers, reads of the data that one of them has lost time out, and its repair does not end.

**Cause.** A completed handshake counts as proof of a working link, so no relay is chosen. Its frames are small.

**Attempts.** A check that has the peer echo 9 KiB ended the repair in the simulator. A slow peer looks the same as such a link and gets the echoes too,
so all three variants were dropped.

| The echo is sent | Failed test |
|---|---|
| In every check of a link | A catch-up over a link of 1 KiB/s did not end. |
| When an open connection is silent for a quarter of a lease | A slow disk's share of the writes fell below its limit, in 1 of 12 seeds. |
| The same, for half a lease | Reads around a slow link fell to 35% and 61% of their rate in two seeds, where 70% is required. |

**Fix.** A server probes a connection that has been silent for a quarter of a lease, and replaces it as a client does. Two such stalls lead to [small segments](small-mtu-to-server-never-fails-over.md).
With real processes, the repair of an empty disk then took 35 s, and had not ended after 90 s before (one run).

**Cost.** One small probe for each silent quarter of a lease.

**Test.** `ServerPartitionTest.ServerOnAnEmptyDiskServesReadsBesideALinkThatDropsLargePackets`
