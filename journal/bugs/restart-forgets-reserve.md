# A log that could not grow lost its reserve in a restart

**Found by** an independent model-run test of the storage servers.

**Symptom.** After a restart on a half-full XFS, or with a lowered `capacity`, deletions stopped, and the next start
never served.

**Cause.** A start knew only the segments that had been written, so the reserve had to be allocated again. That
allocation covered the whole log, and XFS needs free space for the whole range of a `fallocate`.

**Fix.** A start takes the number of segments from the file's size. It allocates existing ranges again only if the file
is sparse, 8 MiB at a time.

**Cost.** None.

**Test.** `SpaceTest.ALogThatCannotGrowKeepsItsReserveThroughARestart`
