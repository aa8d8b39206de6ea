# `rm -rf` exited with 0 and removed nothing

**Found by** a model-run test of the operator's tools.

**Symptom.** If a job removed a subdirectory while `stripeflow rm -rf` listed the tree, the command removed nothing. On a mount it exited with 0, and with `sf:` with 1.

**Cause.** The listing failed for the vanished directory, and `-f` ignored every `ENOENT`, not only that of its operand.

**Fix.** `RemoveTree` counts a vanished directory as empty. Its result is now that of the last `rmdir`, so it succeeds only if the tree is gone.

**Test.** `TreeRemovalTest`.
