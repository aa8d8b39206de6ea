# Added hosts lowered the reserve of older files, and nothing warned of it

**Found by** a review of the fix for [files without spares](files-on-added-servers-have-no-spare.md), and shown in the simulator.

**Symptom.** Six servers were added to four nearly full ones, and new files filled the old servers to their new limit. The rebuild of an old server then did not end.
`cluster status` counted the room of the added servers for it.

**Cause.** The reserve and the status both assumed that every file can be rebuilt on all servers of the view. A file is rebuilt only within its server set.

**Fix.** When a server that holds data sees a new one, it lists its files once (`OldFileSpace`). It keeps the reserve of the earlier cluster for the bytes of those that lack the new server, and sums them again after each change of 1/64 of its space.
Its limit therefore rises only as they are deleted or rebalanced, and never falls below the one from before the addition.

`cluster status` and `doctor` go through the files by id, and compare what those up to each id need with the room in the union of their server sets. They also report the files with too few failure domains, from the same listing.

**A second fix.** A model-run test then found that a full cluster gained nothing from added hosts. The old servers stayed full, so writes got `ENOSPC`, and `rebalance` moved 0 of 47 files, with one added host and with four.
Clients now get up to 1/32 of each old disk, which is the margin of that reserve. It counts against what the server may borrow.
A file whose share of a full server is above half of that still cannot be moved until something is deleted. Release 0.5.0 gave more room only where the addition raised the limit by over 1/32, as in small clusters.

**Rejected without building.** A weight by the lowest used space since the addition, as for a division into pools, would outlast a rebalance.
Inferring the earlier cluster from the layouts alone would survive a restart, but cannot tell an old file from a narrow one.

**Cost.** Counted: one listing of its files by each old server for each addition, and 16 bytes for each old file. The old servers offer less space until then.
The status lists up to 16,384 files, and beside a server that is over half full, it asks that server for their sizes.

**Open.** A server that restarts forgets the additions, and one that was nearly empty ignores them. The status then still warns. It examines one old server of each pool, and no later files.
A model-run review added five hosts to three full ones, filled the cluster again, and killed an old host. In 4 of 4 runs, the other two filled up and the rebuild had not ended after 50 s. It ended without the second fill, and with no or two added hosts.
The old servers had gone from 52 to about 59 MiB of 128, probably by borrowing against room that their older files cannot use. Without the second fix, they reached 57 MiB, and both runs failed too.

**Tests.** `RebuildReserveTest.OldServerIsRebuiltAfterNewFilesHaveFilledTheGrownCluster`, `LargerReserveEndsWithTheFilesFromBeforeAnAddition`, `AddedServersAreNoRoomForTheRebuildOfOlderFiles`, `FullClusterIsRebalancedAfterAnAddition`
and `StatusNamesFilesWithTooFewDomainsUntilARebalance`. `KnownRebuildReserveIssueTest` is the expected failure.
