# A lost open file description lock did not fence a process that had inherited it

**Found by:** an independent model-run test of the mount.

**Symptom:** A child inherited the locked descriptor and opened the file itself. After its mount's lease had
expired, its write replaced the data of the next holder.

**Cause:** Only an exclusive `flock` fenced every process of the host. A FUSE request does not tell the two
kinds of `fcntl` lock apart.

**Fix:** The mount reads the caller's system call, and treats each exclusive lock as inheritable unless it is
known to belong to the process.

**Cost:** One read in `/proc` for each `fcntl` lock. Unrelated writers of the file on that host get `EIO`
until the holder unlocks or closes it.

**Test:** `LockLeaseTest.ALostOpenFileLockFencesAProcessThatHasInheritedIt`.
