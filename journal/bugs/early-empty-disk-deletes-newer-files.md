# An empty disk that started before `accept-restore` deleted newer files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** etcd came back from a backup, and a rebuilt server ran alone on a new disk for more than a lease. After `accept-restore`, the files and copies
that the backup lacked were deleted for good.

**Cause.** After a lease, one server confirms etcd. Its new disk then raised the floor of the file ids past those files, and a restore keeps only the files above the floor.

**Fix.** The floor rises only once most servers with a disk have renewed their leases, and any that has seen more then reports the rollback.
Ignoring only empty disks would not suffice, since a disk that has been absent since the backup knows no more.
A second independent model-run test lost the files with three of five servers on new disks. Rebuilt servers therefore do not count until they serve again.
A third lost them with servers that had new ids, so those that joined after the service's start or etcd's last election do not count either.

**Still open**, from reading the code: if most servers have new ids, they count after the next election or restart of a service. Before an unnoticed rollback is accepted, they can then still raise the floor.

**Cost.** After a service's start or an election, a stale disk waits until most servers that have not failed over run.

**Test.** `EarlyEmptyDiskTest`.
