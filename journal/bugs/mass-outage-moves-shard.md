# With a short lease, a mass outage could move a shard

**Found by** a model, by running an existing simulation test with other seeds.

**Symptom.** Two servers were paused together with a lease of 3 s. In 6 of 300 seeds, one failed over.

**Cause.** The first lease expired before the servers with later heartbeats had been silent for the 3 s after which they
count as not live.

**Fix.** Before an expiry, the metadata service marks the servers that have been silent for 2 s as not live.

**Cost.** None.

**Test.** `FailoverTest.MassOutageMovesNoShardAtAnyPhaseOfTheHeartbeats`
