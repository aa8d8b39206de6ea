# `link` failed for a file that another host had just renamed

**Found by:** an independent model-run test of the fix of [racing renames](rename-succeeds-twice.md), which caused it.

**Symptom:** Without ptrace access, after a `readlink` of the old name, `link` of the new name gave `ENOENT`. `inotify_add_watch` and `O_PATH` descriptors gave `ESTALE`.

**Cause:** The mount took the two lookups for a rename and answered with a separate inode. The kernel does not repeat those calls once their path walk has ended.

**Fix:** If the mount cannot see the call, the lookup itself gets `ESTALE`, on which the kernel repeats every path walk. `fuse_dentry_revalidate` turns that error into a second lookup,
so that one is refused too. The mount expires the parent's attributes first. The repeated walk then asks for them, which tells it from that second lookup.

**Cost:** One more path walk. The call can still get `ESTALE` if another thread completes a `getattr` of the parent between the refusal and the start of that walk.

**Test:** `RenameRaceTest.CallsWithoutARepetitionFindAFileThatWasRenamedSinceItsLookup`.
