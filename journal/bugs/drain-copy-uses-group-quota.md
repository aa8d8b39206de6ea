# The temporary copy of a drain counted for a project's quota

**Found by** a model-run test of the operator's tools.

**Symptom.** During a copying drain, a job with 350 of its group's 400 MiB got `EDQUOT`.

**Cause.** The copy was created in the file's directory, and inherited the group if that had the set-group-ID bit.

**Fix.** It is created in the root directory, like that of a rebalance.
If the copy still inherits a group, it gets the command's group before its first write.

**Regression.** At first, the copy of `stripeflow cp FILE FILE` moved there too, and so got the striping of the root directory instead of that of the file's.
A model-run test of the fix found that. A copy that inherits its stripe size or count is now created in the file's directory again.

**Cost.** One more lookup for each file of a drain.

**Tests.** `MigrationCleanupTest.TheCopyOfADrainDoesNotCountForTheGroupOfItsDirectory` and `AFileThatIsCopiedOntoItselfGetsTheStripingOfItsDirectory`.
