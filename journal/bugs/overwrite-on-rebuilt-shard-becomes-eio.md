# An acknowledged overwrite on a rebuilt shard became `EIO` after a restart

**Found by** an independent model-run test of failover.

**Symptom.** A damaged file with a rebuilt shard was overwritten and read correctly. After a clean restart of one
server, 4 of 16 stripe units gave `EIO`.

**Cause.** The acting owner derived its damage mark from its current version at each load of its cache.

**Fix.** The mark is [stored once, at the time of the loss](two-repairs-beside-rebuilt-shard.md).

**Cost.** None.

**Test.** `DamageMarkTest.OverwriteOfADamagedFileOnARebuiltShardSurvivesARestart`,
`DamageMarkTest.OverwriteDuringTwoRepairsSurvivesRestartsAndAReturn`
