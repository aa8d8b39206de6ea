# A failed salvage did not list the zeros that it had stored

**Found by** an independent model-run test of [the salvage in place](copy-onto-itself-through-mount.md).

**Symptom.** `cp -r --salvage` of a tree onto itself replaced a damaged file, and then failed at a locked one. It printed only that error, and a second run found no damage.

**Cause.** The losses were printed only after all copies had succeeded.

**Fix.** Each file's losses are printed before its copy gets its name, so a killed command has listed them too.

**Cost.** With `--json`, they also appear on the standard error.

**Test.** `DamageTest.ASalvageThatFailsLaterListsTheZerosThatItHasStored`.
