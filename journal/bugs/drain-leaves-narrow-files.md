# A drain and a rebalance left files with too few failure domains

**Found by** a model-run test of the operator's tools.

**Symptom.** A cluster grew from three hosts to six, and one old host was drained. After one crash, writes to the old files waited without end, although the status had tolerated that loss.
With `parity2`, a cluster that grew from four hosts to six did the same after a rebalance and two losses.

**Cause.** The drain required the domains that a write needs now, not those that it needs after a loss. The rebalance counted up to the parity count plus two, which is one too few with two parities.

**Fix.** The drain ends by widening such files as a rebalance does, and fails if it cannot. The rebalance counts up to twice the parity count plus one.

A second model-run test found two files that the widening never moved, so that the drain failed. A sparse file counted with its whole size, since an acting owner reports no size of its data; the command now seeks that shard's holes.
The leftover of a killed `cp` counted as narrow, although temporary files never move; those no longer count.

**Rejected.** Copying those files instead of moving the shard makes them read-only meanwhile, fails their descriptors, and is impossible while the drained server is dead.

**Tests.** `DrainSafetyTest.AFileKeepsThreeDomainsIfTheClusterHasThem`, `WideningTest` and `CopySpaceTest.ADrainWidensAFileWhoseSizeExceedsTheFreeSpace`.
`TheSecondOfTwoDrainsCopiesAFileThatWouldKeepOneDisk` needs a file that stays narrow, so it now adds its servers after the first drain.
