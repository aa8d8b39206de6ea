# A repair waited for room for a member outside its window

**Found by** `OversizedShardTest`, after another change had reordered its simulation.

**Symptom.** A server returned with [more data than its disk holds](returned-shard-exceeds-its-disk.md), and stayed `rebuilding`.

**Cause.** A group reached into the next window. The pass knew that member only from the group, so it could neither bring it home nor protect it at its delegate, and reported a lack of space for ever.

**Fix.** Only the window's own fragments count. The group is kept, and the member's own window protects it.

**Cost.** None.

**Tests.** `OversizedShardTest.ScrubRepairsCachedCopiesAtDelegates` and `RepairReplacesCorruptCopiesThatAreCached` failed without it. Whether they reach this case depends on the order of events.
