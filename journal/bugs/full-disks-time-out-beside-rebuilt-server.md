# A write to full disks timed out beside a rebuilt server

**Found by** the directed simulation of [another fix](file-created-during-absence.md).

**Symptom.** The write got `ETIMEDOUT` instead of `ENOSPC`.

**Cause.** Every holder of its parity was full, except an acting owner. The client waited for that disk's return.

**Fix.** It no longer waits for a server that is rebuilt or drained if the others are full.

**Cost.** None.

**Test.** `RebuildReserveTest.ClusterThatWasFilledWithoutOneServerIsRebuiltAfterItsReturn`
