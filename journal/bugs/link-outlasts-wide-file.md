# A link between pools outlasted its last file

**Found by** a model-run test of large clusters.

**Symptom.** A host of one pool had failed over, a host was added, and the only wide file was deleted. A host of the other pool then did not fail over.

**Cause.** A link stays until every server has published the view with the latest pools, and an absent disk publishes nothing. Each added server counted as a change of the pools.

**Fix.** Only a server that moves to another pool counts, as in `specs/pools.pml`. A new server stores no position on a peer before it has a pool. The key `pool_move` keeps that revision.
It needs format version 9, since a service of 0.5.0 would move servers without deleting it.

**Limit.** Pools that are formed again beside an absent disk stay linked until it returns or is rebuilt.

**Test.** `PoolTest.LinkEndsAlthoughAServerWasAddedBesideAnAbsentDisk`
