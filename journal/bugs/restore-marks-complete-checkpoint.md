# A restore marked a complete checkpoint as unfinished

**Found by** a model-run test of the runbooks. etcd was backed up while a job wrote with write-behind, and restored after the job had ended.

**Symptom.** The complete file had `user.stripeflow.failed_write`, so its rename and that of its directories gave `EIO`. The manual did not say so.

**Cause.** The backup has the file's [write intent](killed-mount-loses-checkpoint.md), whose session is dead after the restore. Only etcd had recorded its removal.

**Why the mark stays.** The servers hold the same records whether the job closed the file, or its mount died before a further write. Dropping the intents at a restore would let a rename publish the file in the second case.

**Fix.** The [runbook](../../docs/operations.md#etcd-restore) lists the effect, with the commands that find and remove such marks.

**Test.** The tester's script, with those commands added, renamed the checkpoint. It ran once, by hand.
