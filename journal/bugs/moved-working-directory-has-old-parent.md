# `..` of a directory that another host had moved was its old parent

**Found by:** independent model-run tests of the clients and of the mount.

**Symptom:** `../input` opened the old parent's file. Renaming such a directory back gave `ESTALE` after 1 s,
and `getcwd` then failed.

**Cause:** The kernel resolves `..` from its own name of the directory, without a request, and moves that name
only at a lookup of the new path. A rename holds the lock that this move needs. The failure of `getcwd` came
from [an earlier fix](moved-directory-is-stale.md), which invalidated the old name and could not make sure
that a lookup followed.

**Fix:** Each step of a path walk checks the directory's permissions, which needs a `getattr`. If its result
has another name than the kernel, a thread of the mount walks the new path before the reply. A lookup that
finds a moved directory only records it, and expires the new parent's attributes, so the kernel's second
attempt triggers the same walk while it holds no lock. The old name is invalidated only after that walk got
`ESTALE`, and the walk is then repeated.

`getcwd` sends no request, so it has the old path, or `ENOENT` once a lookup has missed that path, until a
call uses the directory.

**Cost:** The first call in a moved directory makes about three lookups for each component of its path. It
waits for up to 2 s if it holds a lock that the walk needs.

**Test:** `PathRaceTest.AnOpenDirectoryCanBeRenamedAfterAnotherMountHasMovedIt` and
`TheParentOfAnOpenDirectoryFollowsAMoveByAnotherMount`.
