# A failed-over shard kept moving while another server was cut off from its peers

**Found by** an independent model-run test of [an earlier fix](partitioned-acting-owner-blocks-reads.md).

**Symptom.** The shard got a new acting owner every 14 s, at times the partitioned server. Reads of files without that server then stalled too.

**Cause.** An acting owner gave the shard up whenever it could not reach a server, even if no other owner could.

**Fix.** It asks the servers of other domains whether they can connect to that server. It keeps the shard if some answer and none can.

**Cost.** One call to each server, for each failed check. A move takes no longer.

**Test.** `UnreachableServerTest.ShardMovesOnlyAwayFromAServerThatIsCutOffFromAllPeers`
