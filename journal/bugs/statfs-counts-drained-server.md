# `statfs` counted a drained server

**Found by** an independent model-run test of the tools. An old mount showed 432 MiB, and a new one 324.

**Cause.** The mount kept the last figures of every server in the view, where a retired shard stays.

**Fix.** It drops those of rebuilt shards.

**Test.** `MountEvacuationTest.StatfsNoLongerCountsADrainedServer`.
