# An open file read zeros after `reclaim --delete`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Without parity, a file that a restored etcd lacked stayed open, and a disk was replaced. Its units gave `ESTALE` before `reclaim --delete`, and zeros after it.

**Cause.** The command deleted the file only on the servers that had a record of it, and then ended the new disk's check that each file exists.

**Fix.** The release of the kept files raises the horizon of the event log, so every server raises its watermark past them, an absent one at its start. A server
keeps checking that files exist until it has done that. A deletion for all servers would have missed a file whose only records were on the lost disk.

**Cost.** Each server lists its files once, and applies no deletion or truncate meanwhile: 13 s for 32,000 files on a loaded host. The first version did that
after every restore, as an independent model-run test found. It now needs a disk that was lost beyond the redundancy since the restore.
Another such test then had writes to a reclaimed file acknowledged by servers without its records. So the command also sends each deletion to all servers, which costs each a tombstone.

A file without records [needed a further fix](reclaimed-empty-file-accepts-writes.md).

**Second fix.** That check covered only reads, and only after a loss beyond the redundancy, so a replaced disk accepted writes to a file that was deleted before the backup.
Every server now asks etcd about each file from before the restore, for reads and writes, until its watermark has passed their ids. That replaces the horizon, and with it the delay.
It costs one batched lookup for each server and used file, and one `Busy` for its first write (counted).

**Test.** `SecondRestoreTest.AReclaimedFileReadsNoHoles`, `ReplacedDisksRefuseAFileThatWasDeletedBeforeTheBackup`, `ReclaimTest` and `LifecycleTest.AReclaimedFileIsDeletedOnServersWithoutItsRecords`.
