# An acting owner that could not reach one server blocked its shard

**Found by** an independent model-run test of the core.

**Symptom.** One server was dead, and the link between its acting owner and one other server was cut. Reads of the shard timed out until the link was back.

**Cause.** An acting owner lists its shard at every other server, and never gave the shard up.

**Fix.** It gives up if a listing fails and that server keeps its lease but accepts no connection for a lease; for a rebuilt shard, if a second domain is unreachable or absent too. The next owner is in another domain, and varies with the epoch.

**Cost.** A server that is cut off from all possible owners needed [another fix](shard-moves-during-partition.md).

**Test.** `UnreachableServerTest.ShardAnswersIfItsActingOwnerCannotReachOnePeer`, `.ActingOwnerOfARebuiltShardThatReachesNoPeerGivesItUp`, `.ActingOwnerThatHasNoRelayToOnePeerGivesUpTheShard`
