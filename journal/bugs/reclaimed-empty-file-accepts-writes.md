# An open file that was empty at `reclaim --delete` accepted writes

**Found by** an independent model-run test of the last fixes.

**Symptom.** A restore removed an empty file that a program had open. After `reclaim --delete`, its writes and `fsync` succeeded, and the space leaked.

**Cause.** The command deletes the files that some server lists, and none lists a file without records. The watermarks rose only after 1,024 deletions.

**Fix.** In a cluster that has been restored, a server asks every 2 s whether file ids are still retained. Once none are, it raises its watermark beside the file events, so
they do not wait. It does so again after each start, and therefore stores nothing new.

**Cost.** One read of etcd for each server every 2 s until `reclaim --delete`, and a listing of the files above the watermark after each start. Writes are refused only once that listing has ended.

**Test.** `ReclaimTest.AnOpenFileWithoutRecordsRefusesWrites` and `LifecycleTest.AReclaimedFileIsDeletedOnServersWithoutItsRecords`.
