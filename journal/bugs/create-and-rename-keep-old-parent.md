# Creates and renames kept the old parent of a moved directory

**Found by:** the control run of `tests/known_issues/create_in_moved_directory_stalls_renames.py`.

**Symptom:** Threads created files in a directory and renamed them out of it. After another host had moved it, `..` was its old parent for over 2 s.

**Cause:** The mount took the lookup of the create for [that of the rename](directory-move-stalls-renames.md). So no rename waited for the move, and they kept the lock that it needs.

**Fix:** Each change of a name, not only a rename, clears the record of its thread's lookups.

**Still open** without ptrace access, which that script shows. By the code, a `stat` before each rename has the same effect.

**Cost:** None.

**Test:** `BusyDirectoryTest.RenamesOutOfADirectoryDoNotKeepItsOldParent`.
