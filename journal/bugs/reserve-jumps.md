# A host that returned or was added made a checkpoint fail

**Found by** model-run tests at the limits and of placement pools.

**Symptom.** A failed-over host returned while a checkpoint of 80% was half written. The other servers' limit fell from 213 to 128 MiB, and the writes got `ENOSPC` beside empty disks.
A 64th host divided a cluster that was 95% full into pools, which lowered each server's limit to 91%.

**Cause.** The reserve followed the view alone, as if the stored data were always spread over the servers of that view.

**Fix.** A server watches those that were down or handed data off. While they hold less than it does, clients may borrow part of its reserve, since the rebuild can use their room instead.
After a division, the data from before it keeps the smaller reserve of the linked pools. With `parity2`, the limit after the first loss no longer falls below what fitted before it.

**Rejected.** Borrowing from any emptier server. An added host is in no older file's server set, so their rebuilds could not use its room. A server therefore borrows only against what it has stored since the other's fault.
That was not enough: on real processes, narrow files and those from before an addition still borrowed room that their rebuild could not use. A sample of the written files now excludes them.

**Cost.** `df` does not show the borrowed space, and a server that is above its limit reports none available. It forgets what it may borrow when it restarts.
A file that is created between a server's death and its failover lacks that server, and so still meets the lower limit after the return.
The reserve for a pool's own files is too small by their share if its servers restart while a wide file links the pools, until those files are deleted.
A cluster with `parity2` that is filled with files of one group each after a first loss may lack room for the rebuild of a second.

**Tests.** `CheckpointSpaceTest`, with `ReturningHost` and `AddedHost`; `RebuildReserveTest.DivisionIntoPoolsKeepsTheCapacityUntilTheOldFilesAreDeleted` and `FileFromBeforeAnAdditionBorrowsNothingFromThatServer`.
