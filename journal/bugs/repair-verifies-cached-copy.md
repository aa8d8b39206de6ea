# A repair verified a delegate's copy from the read cache

**Found by** an independent model-run test of the core.

**Symptom.** A copy that [stayed at its delegate](returned-shard-exceeds-its-disk.md) had a checksum error, and the disk with its parity was replaced. The repair never ended, and after a restart of the delegate the data gave `EIO`.

**Cause.** An idle server answers background fetches from its cache, so the copy passed as intact. The parity computation read the disk, and failed each time.

**Fix.** That repair and every scrub verify a copy on the delegate's disk. A damaged copy is stored again, from parity or from the cache. A rebuild still accepts a cached copy, since its parity computation needs no room at the home.

**Cost.** Those reads bypass the cache. No format changes.

**Tests.** `OversizedShardTest.RepairReplacesCorruptCopiesThatAreCached` and `ScrubRepairsCachedCopiesAtDelegates`.
