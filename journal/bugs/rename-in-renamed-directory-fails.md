# A rename inside a directory that had just been renamed gave `ENOENT`

**Found by:** an independent model-run test of the fix of [racing renames](rename-succeeds-twice.md), which
caused it.

**Symptom:** A thread looked up a directory, another process renamed it, and the thread's `rename(new/a,
new/b)` failed at each attempt.

**Cause:** The separate inode went to any lookup of a rename, also to a directory in its paths.

**Fix:** The mount reads both paths from the caller, and uses that inode only if their last components are the
old and the new name.

**Test:** `RenameRaceTest.ARenameWorksInADirectoryThatWasRenamedSinceItsLookup`.
