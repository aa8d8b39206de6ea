# Locks at hashed 63-bit offsets failed or excluded nobody

**Found by:** an independent model-run test of the clients.

**Symptom:** Of 400 exclusive locks at random offsets, as Spack takes them, 10 gave `EINVAL` and 5 admitted a
reader on another host.

**Cause:** The mount took every offset in the inflated range, 1/32 of all, for one that the kernel had
computed from `SEEK_END`.

**Fix:** It reads `l_whence` from the caller. Without ptrace access it still has to decide by the offset, and
then accepts only those within 4 GiB of an inflated end: one random offset in 4 million.

**Why that remains.** `fuse_lk_fill` (`fs/fuse/file.c`) sends the resolved start and end, without `l_whence`. So a lock from `SEEK_END` and one at the same absolute offset are identical requests, and no rule is right for both.
Nor can the mount deflate the inode and have the call repeated: `fuse_setlk` turns `EINTR` into `ERESTARTSYS`, which restarts it only if a signal is pending.
Accepting only the inflation steps that the inode has had would make it up to 256 times rarer. That was not built.

**Test:** `LockTest.AnAbsoluteOffsetInTheInflatedRangeIsLockedAsItIs`.
