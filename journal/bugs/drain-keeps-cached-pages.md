# The cached pages of a migrated file stayed valid

**Found by** an independent model-run test of the operator's tools. A mapping and `sendfile` had old bytes 10 s after the file's copy was overwritten.

**Cause.** The writes go to a new file id, which that mount does not watch.

**Fix.** A deletion counts as a change for the mounts' poll. A mount drops the pages if the file was migrated, so loads fail as reads do.
The pages of other deleted files stay, since a running program may need them.

Until that poll they still had the old bytes. So just before the replacement, the file's servers suspend its reads and wait until the mounts have dropped their pages.
That state need not be durable, since a restart fails the replacement. The poll remains for a mount that did not answer.

**Cost.** One more call to each server for each copied file, and 0.5 s if a mount has it mapped. If the command or a server is paused at that point, reads of that file wait for about 2.5 s, and then have the migration aborted.
At first they waited without a bound, which an independent model-run test found.

**Test.** `MountDrainTest.AMigrationDropsTheCachedPages`, `MountDrainTest.NoCachedPageOutlivesTheReplacement`, `DrainSafetyTest.AReadAbortsAMigrationThatStallsBeforeItsReplacement`.
