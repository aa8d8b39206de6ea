# A path through a directory that another host had moved gave `ESTALE`

**Found by:** an independent model-run test of the clients.

**Symptom:** After a move from `running/` to `finished/`, 54 to 74 of 100 opens failed while a local process
created files in `running/`.

**Cause:** The kernel keeps one name for a directory. `__d_unalias` moves it only if it gets the old parent's
lock without waiting.

**Fix:** The mount records the name under which the kernel has each directory, and invalidates it if the
kernel refuses the move. A name that a process is using stays, and [the mount moves
it](moved-working-directory-has-old-parent.md). A second inode for the moved directory would leave those
processes with a deleted path for good.

**Cost:** About 450 bytes for each directory in the kernel's cache.

**Test:** `PathRaceTest.ADirectoryIsFoundAfterAnotherMountHasMovedItOutOfABusyOne`.
