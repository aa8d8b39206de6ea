# A load from a mapping's last page waited for the metadata service

**Found by** an independent model-run test of the clients, with that service paused.

**Cause.** The fault ends the inflation. For that the mount walks a path through its mount point, which needs the root directory's attributes.

**Fix.** The path to a [backing file](mmap-during-write-deadlocks.md) needs no service. `SEEK_END`, `splice` of the last page, and mounts without backing files still wait.

**Test.** `PausedServerMappingTest.AFaultOnTheLastPageNeedsNoMetadataService`.
