# A write directly after an `unlink` got `ENOSPC`

**Found by** a model-run test of the mount. On a full cluster, it removed the previous checkpoint and at once wrote the next. The first write failed in 10 of 97 rounds.

**Cause.** A mount's `unlink` makes the file an orphan, and its release follows up to 10 ms after the reply. A server could finish its search for reclaimable space before that.

**Fix.** A write gets `ENOSPC` only from a search that began at least 250 ms after it. None of 69 rounds then failed.
A wait in the mount was rejected: the writer may be on another host, and the `unlink` cannot wait, since the kernel holds the inode until its reply.

**Cost.** `ENOSPC` comes that much later.

**What remains.** A release that takes longer, as beside a slow etcd, can still come too late.

**Test.** `FullDiskTest.WriteSucceedsImmediatelyBeforeADeletion`.
