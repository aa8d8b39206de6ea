# A shard that outgrew its absent disk keeps repairs from ending (open)

**Found by** an independent model-run test of the core.

**Symptom.** During a failover, a shard got more data than its disk holds. After the return, its server stayed `rebuilding`, and so did another one whose disk was replaced.
A third server then did not fail over. Reads were right.

**Cause.** Nothing limits the writes of an acting owner to the capacity of the absent disk. Once the home is back, a pass builds parity only for fragments that are at their home, and is repeated while one lacks room there.
Deleting the file ends the repair.

**Options.** None was built. Passes could protect such fragments at their delegates, as they do for an acting owner. That changes the rules that free groups and delegated copies (I14).
Giving the shard up again leaves the data of its disk without parity.

**Test.** `KnownFailoverIssueTest.RepairEndsAfterAShardHasOutgrownItsAbsentDisk`, an expected failure.
