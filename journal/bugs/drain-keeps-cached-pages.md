# The cached pages of a migrated file stayed valid

**Found by** an independent model-run test of the operator's tools. A mapping and `sendfile` had old bytes 10 s after the file's copy was overwritten.

**Cause.** The writes go to a new file id, which that mount does not watch.

**Fix.** A deletion counts as a change for the mounts' poll. A mount drops the pages if the file was migrated, so loads fail as reads do. Until that poll, they still have the old bytes.
The pages of other deleted files stay, since a running program may need them.

**Test.** `MountDrainTest.AMigrationDropsTheCachedPages`.
