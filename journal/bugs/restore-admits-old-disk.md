# A restore of etcd admitted a disk that was rolled back to after the backup

**Found by** the model that rewrote the restore, in a simulation. Without parity, the server started on the old disk without an
error.

**Cause.** Only the backup's published position was compared with the disk.

**Fix.** The servers' snapshots have the published positions too, and are refreshed every minute. A shorter rollback is still
undetected.

**Cost.** One call and one small flushed file for each server and minute.

**Test.** `RestoreTest.AnOldDiskFromAfterTheBackupIsRefusedWithoutParity`.
