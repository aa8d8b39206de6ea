# One flipped bit on a server's disk stopped the cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a digit of a server's `etcd_position` had changed, every service reported a rolled-back etcd, and only `accept-restore` ended that.

**Cause.** The file had no checksum, and one witness of a later change is enough. `membership` and `peer_positions` have one.

**Fix.** The file ends with a CRC32C, and a damaged one counts as missing. The checksum has a label, so that a flipped bit cannot make the file look like one of an earlier release.

**Limit.** A file of an earlier release is trusted until the server first rewrites it.

**Test.** `LifecycleTest.ADamagedEtcdPositionIsNoEvidenceOfARollback`.
