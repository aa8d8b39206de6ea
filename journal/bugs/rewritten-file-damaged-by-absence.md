# A rewritten file lost its new data when a server was rebuilt and returned

**Found by** an independent model-run test of failover.

**Symptom.** A file that had once lost two disks was overwritten and truncated. After the rebuild and return of a third
server, 4 of 16 stripe units gave `EIO`.

**Cause.** A server that returned from a rebuild marked itself in every file with any damage mark, however old.

**Fix.** No mark is derived from another. The servers that lose records [store the marks of moved
shards](two-repairs-beside-rebuilt-shard.md) at the time of the loss.

**Cost.** None.

**Test.** `DamageMarkTest.RewrittenFileSurvivesTheRebuildAndReturnOfAThirdServer`
