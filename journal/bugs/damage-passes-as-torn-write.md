# Without parity, damage to the latest batch passed as a torn write

**Found by** reading the code, and then shown on real processes.

**Symptom.** A server was killed right after an acknowledgement, and a bit of that write flipped. The range then read as
its old bytes.

**Cause.** The superblock recorded a flush up to 100 ms later. With one flush, a damaged batch and a torn one look the
same.

**Fix.** Without parity, a commit waits until the superblock records it.

**Cost.** A second write and flush for each commit without parity. On a loop device, the median 64 KiB write went from
0.99 to 1.04 ms. We expect up to twice the latency where flushes dominate, but did not measure that.

**Test.** `LostDiskTest.WithoutParityDamageRightAfterAnAcknowledgementGivesEio`
