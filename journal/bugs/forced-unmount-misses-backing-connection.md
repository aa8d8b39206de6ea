# `umount -f` left `msync` waiting for a paused mount

**Found by** an independent model-run test of [backing files](mmap-during-write-deadlocks.md), which had introduced it.

**Cause.** It aborts only the connection of the mount point, and the paused mount could not abort the other.

**Fix.** The `sf-fuse-abort` process of the backing connection checks the first one twice a second.

**Test.** `MappingTest.AForcedUnmountEndsAFaultOnAPausedMount`.
