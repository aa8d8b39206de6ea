# Linked pools deadlocked the rebuild and the catch-up

**Found by** a model-run test of large clusters.

**Symptom.** One host of each pool had failed over, and a new file linked the pools. The servers that returned stayed `catching-up`, and no rebuild ended, although no file had lost two domains.

**Cause.** A catch-up skipped an absent disk only if parity covered all absent disks of the linked pools, whether or not a file had them. It then waited for that disk's rebuild, whose passes waited for the catch-up.
Its list of peers was also fixed at its start, so the end of the link changed nothing.

**Fix.** If that check fails, the server lists its files, and repeats it for those that have the absent peer. It also stops waiting for a peer whose pool is no longer linked.
An acting owner that cannot reach a server no longer counts the absent disks of unlinked pools either. That was found in the code, and has no test.

The test then showed that such a file got the absent servers of all its pools as [spares](file-created-during-absence.md), and so exceeded its parity from the start. It now gets only as many as parity covers.

**Cost.** One listing of the server's files. While a file has really lost too much, the listing repeats after a lease and 16 times its own duration.

**Limit.** One such file still holds up the server's other files that have the same absent peer.

**Tests.** `PoolTest.EmptyDiskIsRepairedBesideAbsentDisksThatShareNoFileWithIt`, `WideFileGetsNoMoreAbsentSparesThanParityCovers`, `CatchUpStopsWaitingForAnotherPoolOnceTheLinkEnds` and `PoolRebuildTest`.
