# A second drain asked for the server that the first had removed

**Found by** an independent model-run test of the operator's runbooks. It failed with "server 0 is not healthy".

**Cause.** A copy needed every server of the layout to be `healthy`, which a rebuilt shard never is.

**Fix.** The disks are sealed first, and then the acting owner, which reloads the file from them. The replacement fails if that shard's disk has returned.

**Test.** `DrainSafetyTest.TheSecondOfTwoDrainsCopiesAFileThatWouldKeepOneDisk`.
