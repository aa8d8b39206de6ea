# Two mounts both get `flock` on one directory (open)

**Found by:** an independent model-run test of the metadata service.

**Symptom:** `flock(LOCK_EX)` on one directory succeeds on two mounts at once.

**Cause:** `fuse_dir_operations` in the kernel's `fs/fuse/dir.c` has neither `flock` nor `lock`, so the kernel
grants such locks by itself and sends no request. No FUSE option changes that table.

**Fix:** None is possible in a FUSE server. Lock a regular file instead.

**Test:** `tests/known_issues/directory_flock_is_local.py`.
