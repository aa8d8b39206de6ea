# A lock in the backup failed the recovery of copies

**Found by** an independent model-run test of the runbooks. `reclaim --recover-copies` exited with 1, and skipped the later files.

**Cause.** The sessions of the backup keep their locks for one lease after the restore, and a locked file is not replaced.

**Fix.** The command waits up to three leases for locks, and continues after a failed file.

**Test.** `LifecycleTest.ACopyIsRecoveredIfTheDeletionOfItsOriginalWasLostWithEtcd`.
