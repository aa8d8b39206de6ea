# Renames stalled after another host had moved their directory

**Found by:** an independent model-run test of the fix of [old parents](moved-working-directory-has-old-parent.md), which caused it.

**Symptom:** Renames out of a moved working directory took 2 to 6 s, and delayed all others on the host. A mount that could not
walk the new path itself gave `ESTALE` for each rename of a moved directory.

**Cause:** `vfs_rename` checks its directories again while it holds the lock that the mount's walk needs, and that check waited for the walk. So did that of a create, for whose lock a rename was waiting.
The old name was invalidated only if the walk got `ESTALE`.

**Fix:** A thread that may be changing a name, and has just made a lookup in that directory, waits for only 100 ms. So does an `open` with `O_CREAT` and without `..`. The walk goes on without it.
The kernel does not cache that reply, so the next calls wait before they take the lock.
If the mount cannot walk the path of a directory that a lookup has found, it invalidates the old name.

**Still open:** on such a mount, a directory in use [keeps its old `..`](moved-directory-unreachable-for-mount.md).
Without ptrace access, a create can still stall the renames for 2 s.

**Cost:** The mount records each thread's lookups for 2 s.

**Test:** `BusyDirectoryTest.RenamesOutOfADirectoryDoNotKeepItsOldParent` and `PathRaceTest.AMovedDirectoryCanBeRenamedIfTheMountCannotWalkItsPath`.
