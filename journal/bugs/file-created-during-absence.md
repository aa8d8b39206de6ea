# A file that was created during an absence could never use that server

**Found by** an independent model-run test of the core.

**Symptom.** With three domains, such a file kept two. The loss of either blocked its writes and the rebuild. With more, files that had filled the cluster left the next rebuild no room.

**Cause.** A layout is permanent, and had only the servers that were live.

**Fix.** A failed-over server becomes a spare of a new file if it is the third domain, or if the file would have used it. At first that was only a rebuilt server, and at most three, so files from before the rebuild could exceed the reserve.
A third domain is also added between its death and its failover, which includes every restart. Earlier files keep their layouts.

**Cost.** With three domains, a second lost disk makes these files wait for the absent one, like all older files. Their size queries and passes include the acting owner.
A truncate of a file that is created before the failover waits for it, as one of an older file does.

**Tests.** `FailoverTest.FileThatIsCreated*`, `PlacementTest.SilentThirdDomainIsASpareOnlyIfItCanFailOver` and `RebuildReserveTest.ClusterThatWasFilledWithoutOneServerIsRebuiltAfterItsReturn`.
`RebuildReserveTest.ClusterThatWasFilledBeforeARebuildIsRebuiltAfterTheServersReturn` covers a return before the rebuild.
