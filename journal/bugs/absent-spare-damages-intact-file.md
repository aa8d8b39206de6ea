# The loss of an absent spare damaged a file that it had never stored

**Found by** an independent model-run test of [an earlier fix](file-created-during-absence.md).

**Symptom.** A file was created during a failover. The absent disk and one more were lost, and the file gave `EIO`, although one server had every byte.

**Cause.** A loss covered all files from before the empty disk's registration.

**Fix.** The end of the lease records the next file id, and the loss covers only earlier files. The record names an incarnation, so a return or a restore of etcd invalidates it,
and a renewal deletes it. At first only the failover recorded it, which a second such test found too late.

**Limit.** A silent spare that still has its lease may store parity and size marks, so a file from those seconds counts as using its disk.
The survivors' disks are the same whether the spare stored nothing, or the parity and mark of a later write to the other lost disk. Returning the older bytes would be
wrong in the second case, so `EIO` is the only answer that is never wrong. It takes a loss beyond the redundancy.

**Cost.** One more key in etcd for each server whose lease has ended.

**Tests.** `DamageMarkTest.LossOfAnAbsentSpareDamagesOnlyTheFilesFromBeforeItsFailover`, `LossOfADeadSpareDamagesOnlyTheFilesFromBeforeTheEndOfItsLease`
and `LossCoversTheFilesFromAfterTheRenewalOfAnExpiredLease`.
