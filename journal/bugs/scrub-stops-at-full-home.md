# A scrub stopped at the first fragment that a full home could not pull back

**Found by** an independent model-run test of the core.

**Symptom.** After [a shard had outgrown its disk](returned-shard-exceeds-its-disk.md), every scrub ended with "the disk is full" and repaired 0 of 6 checksum errors. The next disk loss gave `EIO`.

**Cause.** A home verified a delegate's copy only by pulling it back, and the `ENOSPC` of that ended the scrub. The pulls had also used the whole reserve, so no repair had room.

**Fix.** The scrub verifies and repairs such a copy at its delegate. Pulls of data from earlier incarnations, such as acting owners, leave half of the reserve. (A limit on all pulls failed `ExhaustedReserveTest`.) Repairs that lack room are repeated one at a time, and a parity repair reads members that their home cannot store.

**Cost.** Up to 1/64 of a full disk more stays at delegates. A scrub reads such a copy twice. No format changes.

**A second fix.** Restored data, recent handoffs and new parity can still use the whole reserve. A scrub that then found a checksum error on that disk failed with `ENOSPC`, as another independent model-run test
showed in 3 of 3 runs on 904aa23. Such a repair replaces a record of the same size, so the store now admits it beyond its limit, while no other data is being written.

**Tests.** `OversizedShardTest.ScrubRepairs*` and `ExhaustedReserveTest.ScrubReplacesDamagedDataAndParity`.
