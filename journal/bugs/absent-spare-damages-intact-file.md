# The loss of an absent spare damaged a file that it had never stored

**Found by** an independent model-run test of [an earlier fix](file-created-during-absence.md).

**Symptom.** A file was created during a failover. The absent disk and one more were lost, and the file gave `EIO`, although one server had every byte.

**Cause.** A loss covered all files from before the empty disk's registration.

**Fix.** The failover records the next file id, and the loss covers only earlier files. The record names the acting owner's incarnation, so a return or a restore of etcd invalidates it.

**Cost.** One more key in etcd for each server that has failed over.

**Test.** `DamageMarkTest.LossOfAnAbsentSpareDamagesOnlyTheFilesFromBeforeItsFailover`
