# Two mounts both get `flock` on one directory

**Found by:** an independent model-run test of the metadata service.

**Symptom:** `flock(LOCK_EX)` on one directory succeeds on two mounts at once.

**Cause:** `fuse_dir_operations` in the kernel's `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel
grants such locks by itself and sends no request. No FUSE option changes that table.

**A limit of Linux.** No fix is possible in a FUSE server. NFS does the same: `nfs_dir_operations` (`fs/nfs/dir.c`, Linux 6.12) has no `flock` either, and the system call
then locks the local inode (`fs/locks.c`). The manual lists it under "Locks".

**Test:** `tests/known_issues/directory_flock_is_local.py`.
