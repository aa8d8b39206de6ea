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

If half of those servers have been down since the backup, the rollback still cannot be noticed, and an empty disk's watermark still deleted the file on its peers.
So a watermark is now no evidence of a deletion. If etcd has the file, a server whose watermark has passed it counts as one that has lost its records.
It recreates its entry and is repaired, or gets a damage mark. A server deletes the file without a tombstone only if its own bytes would fail anyway, and all its peers have dropped it.

| Rejected option | Reason |
|---|---|
| Ignore the watermarks of peers | A disk that missed a failover and the deletion would serve outdated bytes. |
| Delete once the watermarks of two domains agree | Two empty disks would delete the bytes of all others. |
| Record which ids each history has created | The list grows with each start of a service. |

**Cost.** After a service's start or an election, a stale disk waits for those servers. A stale disk of a restored cluster lists its files once more (counted). The log has a new record, `RecreateFile`.

**Test.** `EarlyEmptyDiskTest`; `RaisedFloorTest`; `SecondRestoreTest.ReplacedDisksDoNotConfirmARolledBackEtcd`.
