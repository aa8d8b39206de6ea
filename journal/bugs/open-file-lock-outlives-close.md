# An open file description lock outlived its `close`

**Found by:** an independent model-run test of the mount.

**Symptom:** `F_OFD_SETLK` gave `EAGAIN` in 29 to 51 of 100 calls after the holder had closed the file.

**Cause:** The kernel sends `FUSE_RELEASE` in the background, after `close` has returned, and `FUSE_FLUSH`
does not show whether a close is the last one. Only `flock` allowed for that.

**Fix:** Such a lock is stored without a process id. `F_SETLK` and `F_GETLK` wait up to 250 ms for a
conflicting lock of that kind, as `flock` does. No request lets the mount delay the last `close` itself, so a
release that takes longer than that still shows as a conflict.

Delaying every `FUSE_FLUSH` would not help, since the kernel sends the release only after that reply. A lock whose release is late thus looks the same to other hosts as one that a duplicate of the descriptor still holds.

**Cost:** A refused `fcntl` lock takes one more read, and 250 ms if an open file description lock is in the
way.

**Test:** `LockTest.AnOpenFileLockEndsWithItsLastClose`.
