# A restore with two lost disks damaged the bytes of the intact disks too

**Found by** an independent model-run test of the new restore. Of six servers, the four with intact disks gave `EIO`.

**Cause.** The restore marked every shard as returned from a failover, and two lost disks may have held all descriptors of such a
shard.

**Fix.** Every disk still scans as after a failover, but only a failover that a snapshot shows leads to a damage mark.

**Test.** `RestoreTest.TwoLostDisksLeaveTheBytesOfTheOthersReadable`.
