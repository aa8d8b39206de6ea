# Open: `mkdir` of an existing name gives `ESTALE`

**Found by:** an independent model-run test of the [refusal of lookups](link-after-remote-rename-fails.md), which caused it.

**Symptom:** On a mount without ptrace access, a thread calls `readlink` of a file, another host renames it, and the thread's `mkdir` or `symlink` of the new name gives `ESTALE` instead of `EEXIST`.

**Cause:** The mount refuses the second lookup, which may be that of a rename. `do_mkdirat` does not repeat a failed `filename_create`.

**Why it stays:** The requests equal those of a rename. The true inode lets [two renames succeed](rename-succeeds-twice.md), and a separate one fails valid calls. This call fails in any case.

**Test:** `RenameRaceTest.MkdirFindsAFileThatWasRenamedSinceItsLookup` expects the failure.

**With ptrace access too,** an independent model-run test of the core got `ESTALE` from 11 of 15 such calls for a [moved directory](moved-directory-is-stale.md), beside unrelated renames between two directories.
We infer that `__d_unalias` does not get the file system's rename mutex, after which `mkdir` is not repeated either.

**That case is fixed.** If the lookup finds a directory that the kernel has under another name, and the caller's kernel stack shows `filename_create` and its lookup of the last name, the mount replies `EEXIST`, which the call returns. The kernel then has nothing to move.
The path's text would not do, since a symbolic link can lead through a directory with the last name. Reading the stack needs `CAP_SYS_ADMIN`. Only lookups of moved directories pay for it.
The test is `DirectoryChangeTest.MkdirAndLinksFindADirectoryThatAnotherMountHasMoved`.
