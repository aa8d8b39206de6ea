# Appends failed once etcd was 65% full

**Found by** an independent model-run test of the metadata service.

**Symptom.** A write to an open `O_APPEND` descriptor gave `ENOSPC`, with empty disks.

**Cause.** The mount's internal append lock was refused like a user's lock.

**Fix.** It has the [limit of unlocks](unlocks-fill-etcd.md), at which it waits. The mount holds such a lock only briefly, so it leaves nothing but old revisions.

**Cost.** None.

**Test.** `MetadataSpaceTest.AnAppendLockIsGrantedWhenOtherLocksAreRefused`.
