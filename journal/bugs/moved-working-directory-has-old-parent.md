# `..` of a directory that another host has moved is its old parent (open)

**Found by:** independent model-run tests of the clients and of the mount.

**Symptom:** `../input` opened the old parent's file. Renaming such a directory back gave `ESTALE` after 1 s,
and `getcwd` then failed.

**Cause:** The kernel resolves `..` from its own name of the directory, without a request, and moves that name
only at a lookup of the new path. A rename holds the lock that this move needs.

**Fix:** None yet. The mount could look up the new path itself when a `getattr` shows another parent.

**Test:** `tests/known_issues/moved_working_directory_has_old_parent.py` and
`rename_of_moved_directory_breaks_getcwd.py`.
