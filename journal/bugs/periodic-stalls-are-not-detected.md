# A server that stalled in bursts set the pace of all calls

**Found by** an independent model-run test of the core.

**Symptom.** One of five servers, or its disk, stalled for 90% of each period of 0.1 to 3 s. It stayed `healthy`, and writers got 7 to 20% of their rate. No data was wrong.

**Cause.** The straggler detector needs uninterrupted evidence, and each running phase reset it. Nothing added up the stalls.

**Fix.** Each server averages its stalled time, and gives its shard up if that far exceeds its peers'. See [stall detection](../stall-detection.md), also for the cost.

**Tests.** `StallingServerTest`, `StallTest`
