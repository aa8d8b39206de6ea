# A copy onto itself with `--salvage` or a mount's path lost writes

**Found by** reading the [fix for two `sf:` paths](copy-onto-itself-loses-write.md).

**Symptom.** A process had the file open on a mount. After `stripeflow cp FILE FILE` its writes succeeded, and nobody could read them.

**Cause.** `cp` sealed a file only for two `sf:` paths without `--salvage`. Otherwise it renamed a copy over the file.

**Fix.** `cp` recognizes a directory under any path: by its id, and then by a temporary file, since unrelated file systems share ids. With one `sf:` path the
file is sealed and rewritten, with `--salvage` too. Two local paths cannot seal it, so it is only flushed, and `--salvage` is refused.

**Cost.** A copy between two paths on mounts no longer gives the file a new layout. A salvage in place needs the file's servers to be healthy or rebuilt.

**Test.** `SelfCopyTest`, and `DamageTest.SalvageCopiesEverySurvivingByteAndListsTheRest`.
