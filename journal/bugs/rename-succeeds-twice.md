# Two hosts renamed one source to one target, and both succeeded

**Found by:** an independent model-run check of recorded calls.

**Symptom:** In 156 of 1,200 races both processes claimed the same task of a queue.

**Cause:** The kernel looked up the source, the other host renamed it, and the lookup of the target found the
same inode. `vfs_rename` returns 0 for that without a request.

**Fix:** If a thread in a rename finds the file of its previous lookup under a newer name, the mount answers
with a separate inode. The kernel then sends the rename, and the metadata service decides by the names.
`ESTALE` for that lookup was rejected: the kernel answers it in a revalidation with one more lookup, which the
mount cannot tell from the call's only repetition.

**Without ptrace access**, or for io_uring, the mount cannot see the call. It then uses that inode unless the thread has asked for attributes in between, which a rename
does not. Any other use of the inode gets `ESTALE`, and the repeated path walk gets the real one. The kernel does not repeat an `open` with `O_PATH`, whose descriptor then gives `ESTALE`.

**Still open** for callers outside the mount's PID namespace. Their requests all have the id 0, and nothing else in a `FUSE_LOOKUP` tells two threads apart.

**Cost:** The mount keeps each thread's last lookup for 10 minutes.

**Test:** `RenameRaceTest.OneOfTwoRenamesOfTheSameSourceToTheSameTargetSucceeds`.
