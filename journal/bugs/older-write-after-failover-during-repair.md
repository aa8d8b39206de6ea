# An older write was read after a loss beyond parity

**Found by** the simulator, and explained by an independent model-run test of failover.

**Symptom.** A server took a write during the repair of its disk, failed over, and the range was overwritten. Two other
disks were lost, and the server returned. The read gave the first write instead of `EIO`.

**Cause.** The returning server took the version of its damage marks, and the range of file ids, from its unfinished
earlier repair. Both predate what the acting owner had accepted.

**Fix.** `DamageMarker` treats the two causes separately. The server's own loss plus one peer's gives the version of
that loss. Two peers' losses after a failover give the version of the return, in every file that uses both. Moving the
repair's version forward at the return was rejected, because one lost peer would then damage bytes that survive.

**Cost.** None.

**Test.** `DamageMarkTest.FailoverDuringARepairRevealsNoOlderWrite`
