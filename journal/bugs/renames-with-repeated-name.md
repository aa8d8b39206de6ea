# Two renames to `N/N` both succeeded

**Found by:** an independent model-run test of the fix of [renames in a renamed
directory](rename-in-renamed-directory-fails.md).

**Symptom:** 75 to 100 of 800 races had two winners.

**Cause:** The mount used no separate inode for a name that also occurs earlier in a path.

**Fix:** That exception is gone. A path that leads through the separate inode gets `ESTALE`, and the kernel's
repetition gets the real one.

**Test:** `RenameRaceTest.OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds`.
