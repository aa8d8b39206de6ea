# The cached pages of a migrated file stayed valid

**Found by** an independent model-run test of the operator's tools. A mapping and `sendfile` had old bytes 10 s after the file's copy was overwritten.

**Cause.** The writes go to a new file id, which that mount does not watch.

**Fix.** A deletion counts as a change for the mounts' poll. A mount drops the pages if the file was migrated, so loads fail as reads do.
The pages of other deleted files stay, since a running program may need them.

Until that poll they still had the old bytes. So just before the replacement, the file's servers suspend its reads and wait until the mounts have dropped their pages.
That state need not be durable, since a restart fails the replacement. The poll remains for a mount that did not answer.

**Cost.** One more call to each server for each copied file, and 0.5 s if a mount has it mapped. A drain command that is paused between that call and the replacement delays the reads of that file.

**Test.** `MountDrainTest.AMigrationDropsTheCachedPages`, `MountDrainTest.NoCachedPageOutlivesTheReplacement`.
