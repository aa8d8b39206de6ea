# Two mounts both get `flock` on one directory

**Found by:** an independent model-run test of the metadata service.

**Symptom:** `flock(LOCK_EX)` on one directory succeeds on two mounts at once.

**Cause:** `fuse_dir_operations` in the kernel's `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel
grants such locks by itself and sends no request. No FUSE option changes that table.

**A limit of Linux.** No fix is possible in a FUSE server. NFS does the same: `nfs_dir_operations` (`fs/nfs/dir.c`, Linux 6.12) has no `flock` either, and the system call
then locks the local inode (`fs/locks.c`). The manual lists it under "Locks".

**Test:** `tests/known_issues/directory_flock_is_local.py`.

**An attempt for programs under `run`** is in `experiments/mount_answers/directory_flock.patch`. The preload library takes the kernel's lock and then a cluster-wide one through an `ioctl`, and the directory's last close releases that.
Its three tests (exclusion, upgrades on two mounts, signals) passed in their one run. It was not merged, since it had no further testing, and two faults are known from reading it: an interrupted downgrade loses the lock, and an unlock has no timeout.
A holder outside `run` would still exclude nobody on another host.
