# Two hosts renamed one source to one target, and both succeeded

**Found by:** an independent model-run check of recorded calls.

**Symptom:** In 156 of 1,200 races both processes claimed the same task of a queue.

**Cause:** The kernel looked up the source, the other host renamed it, and the lookup of the target found the
same inode. `vfs_rename` returns 0 for that without a request.

**Fix:** If a thread in a rename finds the file of its previous lookup under a newer name, the mount answers
with a separate inode. The kernel then sends the rename, and the metadata service decides by the names.

**Without ptrace access**, or for io_uring, the mount cannot see the call. Unless the thread has asked for attributes in between, which a rename
does not, the mount then [refuses the lookup](link-after-remote-rename-fails.md).

**Callers outside the mount's PID namespace** all have the id 0. We first meant to call that a limit of Linux, but NFS avoids it: `nfs_lookup` skips the target of a rename.
For them the mount now tracks files instead of threads. Each new name of a file gives separate inodes until a request uses one, which proves that its lookup held the directory's lock.
Refusing a fixed number of lookups would not do, since other threads' revalidations take no lock and could use the refusals up.

**A replaced target.** If the kernel's entry of the target is outdated, it sends two lookups for it, and the first displaced the saved lookup of the source. An independent model-run record found that:
24 of 300 races succeeded twice. The mount now compares with the thread's last lookup of another name.

**A second hard link.** A lookup read the entry and then the file's record, and noticed a rename in between only for a file with one name. It could thus return the old name with the new revision, which hid the rename:
5 to 10 of 600 races succeeded twice. It now reads such an entry again, which costs a round trip to etcd only if no hint predicted both keys. `LinkTest.ALookupOfALinkDoesNotReturnTheRecordFromAfterItsRename` covers it.

**Cost:** The mount keeps each thread's last lookup for 10 minutes, and for hidden callers each file's. An `O_PATH` open sends no request, so a hidden caller's first one after another host's rename
gives a descriptor whose calls fail with `ESTALE`.

**Tests:** `RenameRaceTest` and `HiddenRenameRaceTest`.
