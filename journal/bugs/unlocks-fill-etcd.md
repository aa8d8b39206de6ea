# Unlocks drove etcd to its quota

**Found by** an independent model-run test of the metadata service.

**Symptom.** With a quota of 16 MiB, a user repeated `F_UNLCK` on a range that it did not hold. etcd refused all writes, and every server lost its lease.

**Cause.** Each unlock rewrote the file's locks, with no check of the space.

**Fix.** An unlock that changes nothing writes nothing. Other unlocks, append locks and the fence that an append sets against truncates
wait at 90% of the quota, which starts a compaction.

**Cost.** With a very small quota, those calls can wait for a compaction, of which there is one in 5 s.

**Test.** `MetadataSpaceTest.UnlocksAndAppendsWorkButLeaveRoomForTheLeases`.
