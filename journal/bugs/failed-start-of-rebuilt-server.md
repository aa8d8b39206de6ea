# A failed start of a rebuilt server turned a covered loss into lost data

**Found by** an independent model-run test of failover.

**Symptom.** A rebuilt server registered and died before it served. When it and one other server got empty disks, 16 of
40 stripe units gave `EIO`.

**Cause.** The registration ended the state `rebuilt`, so the next one counted as a lost disk, although the disk had
stored nothing.

**Fix.** The shard stays rebuilt until a heartbeat says that the disk is about to serve. Until then it can also go back
to an acting owner, without a second rebuild.

**Cost.** One more heartbeat in such a start.

**Test.** `RebuiltShardTest.StaysRebuiltAfterAStartThatFailsBeforeItServes`
