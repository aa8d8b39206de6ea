# The temporary copy of a drain counted for a project's quota

**Found by** a model-run test of the operator's tools.

**Symptom.** During a copying drain, a job with 350 of its group's 400 MiB got `EDQUOT`.

**Cause.** The copy was created in the file's directory, and inherited the group if that had the set-group-ID bit.

**Fix.** It is created in the root directory, like that of a rebalance. So is the copy of `stripeflow cp FILE FILE`.
If the root directory itself has that bit, the copy gets the command's group before its first write.

**Cost.** One more lookup for each file of a drain.

**Test.** `MigrationCleanupTest.TheCopyOfADrainDoesNotCountForTheGroupOfItsDirectory`.
