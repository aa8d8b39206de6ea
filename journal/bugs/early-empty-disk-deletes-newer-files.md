# An empty disk that started before `accept-restore` deleted newer files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** etcd came back from a backup, and a rebuilt server ran alone on a new disk for more than a lease. After `accept-restore`, the files and copies
that the backup lacked were deleted for good.

**Cause.** After a lease, one server confirms etcd. Its new disk then raised the floor of the file ids past those files, and a restore keeps only the files above the floor.

**Fix.** The floor rises only once most servers with a disk have renewed their leases, and any that has seen more then reports the rollback.
Ignoring only empty disks would not suffice, since a disk that has been absent since the backup knows no more.
A second independent model-run test lost the files with three of five servers on new disks. Rebuilt servers therefore do not count until they serve again.
A third lost them with servers that had new ids, so those that joined after the service's start or etcd's last election do not count either.

Each of these patches left a hole, because the servers that confirm etcd may all know nothing newer. Simulated scenarios showed three more: new servers count after a restart of the services,
replaced disks count, and so do disks that have been down since the backup. Two rules close them.

- A restore no longer trusts the floor. It retains every id, so a disk that has a file deletes it only for an event, a peer's deletion or `reclaim --delete`.
- The floor also needs half of the servers that joined before its last rise and have no stale disk. No server can join that set in a rolled-back etcd. Without this rule, an empty disk's watermark would pass for a peer's deletion.

**Limit.** If half of those servers have been down since the backup, and all others stay down, the rollback cannot be noticed. A stale disk that starts then, and is in a newer file's server set, still counts that file as deleted.

**Cost.** After a service's start or an election, a stale disk waits for those servers. Until `reclaim --delete`, a disk that was replaced after the restore has no watermark, so it accepts writes to an open file that was deleted before the backup.
An independent model-run test showed that with `none`, and with parity once all disks had been replaced. Reads ask etcd, but the write path has no step that could wait for it,
and trusting the floor again would bring back the loss of files. `SecondRestoreTest.AReplacedDiskRefusesWritesToAFileThatWasDeletedBeforeTheBackup` expects that failure.

**Test.** `EarlyEmptyDiskTest`; `RaisedFloorTest.ItDeletesNoNewerFile`; `SecondRestoreTest.ReplacedDisksDoNotConfirmARolledBackEtcd`. `RaisedFloorTest.AnEmptyDiskDeletesNoNewerFile` expects the failure of the limit.
