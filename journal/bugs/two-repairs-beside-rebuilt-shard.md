# Two repairs deadlocked beside a rebuilt or drained shard

**Found by** an independent model-run test of failover, and one of the tools.

**Symptom.** After a drain, two emptied disks stayed `rebuilding`, and reads of the drained shard timed out.

**Cause.** The acting owner listed nothing while two domains lacked records, and both repairs needed its listings. Its
damage marks existed only in memory, so ending the wait alone would have returned zeros after a truncate or a later
failover.

**Fix.** A server that has lost records asks each acting owner for its current version, and stores that shard's mark in
the same update as its own. A listing ignores a loss that is marked in this way.

**Cost.** The marking waits for the acting owners of a file.

**Test.** `DamageMarkTest.TwoRepairsEndBesideARebuiltShardWhoseLossStaysAnError`,
`DamageMarkTest.TruncateThatKeepsOnlyBytesOfARebuiltShardKeepsThemDamaged`. The random runs now continue from this state
too.
