# Two hosts renamed one source to one target, and both succeeded

**Found by:** an independent model-run check of recorded calls.

**Symptom:** In 156 of 1,200 races both processes claimed the same task of a queue.

**Cause:** The kernel looked up the source, the other host renamed it, and the lookup of the target found the
same inode. `vfs_rename` returns 0 for that without a request.

**Fix:** If a thread in a rename finds the file of its previous lookup under a newer name, the mount answers
with a separate inode. The kernel then sends the rename, and the metadata service decides by the names.

**Without ptrace access**, or for io_uring, the mount cannot see the call. Unless the thread has asked for attributes in between, which a rename
does not, the mount then [refuses the lookup](link-after-remote-rename-fails.md).

**Still open** for callers outside the mount's PID namespace. Their requests all have the id 0, and nothing else in a `FUSE_LOOKUP` tells two threads apart.

**Cost:** The mount keeps each thread's last lookup for 10 minutes.

**Test:** `RenameRaceTest.OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds`.
`tests/known_issues/hidden_process_renames_twice.py` expects the failure.
