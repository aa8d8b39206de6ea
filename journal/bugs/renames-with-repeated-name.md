# Two renames to `N/N` both succeeded

**Found by:** an independent model-run test of the fix of [renames in a renamed
directory](rename-in-renamed-directory-fails.md).

**Symptom:** 75 to 100 of 800 races had two winners.

**Cause:** The mount used no separate inode for a name that also occurs earlier in a path.

**Fix:** That exception no longer applies to regular files, through which no path can lead. It remains for
directories and symbolic links.

**Test:** `PathRaceTest.OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds`.
