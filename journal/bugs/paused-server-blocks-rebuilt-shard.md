# Any paused server blocked the reads of a rebuilt or drained shard

**Found by** an independent model-run test of failover.

**Symptom.** Each of five servers, paused for 4 s, blocked an uncached read. The acting owner's host also blocked size
queries.

**Cause.** A listing needed every server, and a size query counted a host and its acting owner as two missing servers.

**Fix.** A rebuilt shard lists without one silent domain. It asks the others twice, and accepts the result only if none
has freed a group in between, since a pass could move a fragment's only visible descriptor. A size query leaves out the
shards that a new view shows as rebuilt.

**Cost.** The first such read waits 0.5 s. Such a size query waits 0.1 s and calls the metadata service.

**Test.** `RebuiltShardTest.PausedServerDelaysOnlyTheReadsThatItAnswers`
