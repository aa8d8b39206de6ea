# `link` gave `ENOENT` for an existing name during a drain

**Found by** an independent model-run test of the operator's runbooks. It raced the replacement of the file by its copy.

**Cause.** The metadata service gave `ENOENT` for every deleted id, so the kernel did not look the path up again.

**Fix.** A migrated id gives `ESTALE`.

**Test.** `MountDrainTest.AChangeOfAMigratedFileIsNotTakenForOneOfADeletedFile`.
