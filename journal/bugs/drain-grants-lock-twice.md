# A drain gave an exclusive lock a second holder

**Found by** an independent model-run test of the operator's runbooks. After `drain --migrate`, a second mount got `LOCK_EX` on a locked path.

**Cause.** Locks belong to a file id, and the copy has another one.

**Fix.** The replacement refuses a locked file in its transaction, and a lock on a migrated id gets `ESTALE`. Moving the locks was rejected: their holder's descriptor is stale, and releases by the old id.

**Cost.** A drain ends with an error while a file that it must copy is locked. Each lock reads one more key.

**Test.** `MountDrainTest.AMigrationNeverGivesALockASecondHolder`.
