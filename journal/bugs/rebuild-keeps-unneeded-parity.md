# A rebuild left parity that nothing needed

**Found by** a model's reading of the reconciler.

**Symptom.** A fragment had two groups for good after the rebuild of a shard.

**Cause.** A pass keeps a writer's group while the fragment's other groups are provisional, and tells its caller to repeat it. Only the repair of a
disk did. The rebuild of a shard, the regrouping by domain and the protection of failed writes did not.

**Fix.** The server that runs the pass of any repair queues the next pass itself.

**Cost.** One more pass over such a file.

**Test.** `RepairReclamationTest.AGroupThatTheRebuildOfAShardMustKeepIsFreedLater`
