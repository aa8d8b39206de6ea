# Two mounts both get `flock` on one directory

**Found by:** an independent model-run test of the metadata service.

**Symptom:** `flock(LOCK_EX)` on one directory succeeds on two mounts at once.

**Cause:** `fuse_dir_operations` in the kernel's `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel
grants such locks by itself and sends no request. No FUSE option changes that table.

**A limit of Linux.** No fix is possible in a FUSE server. NFS does the same: `nfs_dir_operations` (`fs/nfs/dir.c`, Linux 6.12) has no `flock` either, and the system call
then locks the local inode (`fs/locks.c`). The manual lists it under "Locks".

**Fix for programs under `run`.** The preload library takes the kernel's lock, and then a cluster-wide one through an `ioctl`. The directory's last close releases that.
On a conflict it gives up both, and waits in a second `ioctl` that acquires nothing. A holder outside `run` still excludes nobody on another host.

**What failed.** Reading the first version showed three faults: an interrupted downgrade lost the lock, an unlock had no timeout, and a killed waiter left the kernel's lock on an inherited descriptor.

**Cost.** Each `flock` under `run` takes a `statx`, and one on a directory needs the metadata service. The kernel does not restart an `ioctl`, and the library cannot tell which signal has ended it.
It repeats the wait only if all handlers have `SA_RESTART`, and misses a signal that arrives between two of its calls.

**Tests.** `DirectoryLockTest`. `tests/known_issues/directory_flock_is_local.py` expects the failure without the library.
One script, which is not kept, also ran eight processes with random locks, conversions and signals on two mounts, a downgrade with SIGTERM during an outage, timeouts, and the expiry of a paused mount's lock. It found no fault.
