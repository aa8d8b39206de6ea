# A restore forgot a repair that had just ended

**Found by** the simulator, in a run with the failover focus.

**Symptom.** A server on a new disk became `healthy`, and etcd was lost 4 ms later. When another disk was lost too, the restored cluster counted two losses and waited
for `--accept-data-loss`, although parity covered everything.

**Cause.** The servers saved the end of the repair only after their next heartbeat.

**Fix.** The repaired server saves a snapshot of the membership at once, and is `healthy` only after that.

**Cost.** A repair of a stale disk takes one more metadata call and flush.

**Limit.** A shard is `rebuilt` as soon as etcd records it, so that can still be forgotten within a second.

**Test.** `RestoreTest.ADiskThatHasJustBecomeHealthyIsNoLoss`.
