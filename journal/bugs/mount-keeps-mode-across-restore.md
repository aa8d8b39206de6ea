# A running mount kept a mode and owner that a restore had undone

**Found by** the model that rewrote the restore, by reasoning.

**Cause.** A mount keeps the permissions with the highest version, and those of the backup have a lower one.

**Fix.** Replies show no version below the time of the last restore.

**Test.** `RollbackTest.AChangeOfModeSupersedesThoseThatTheBackupLacks` checks the versions; no test uses a mount.
