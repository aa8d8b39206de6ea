# Another mount's stores failed a buffered write that was delayed by 5 s

**Found by:** an independent model-run test of the fixes of write-behind and mappings, which caused it.

**Symptom:** A mount was paused for 6 s with a buffered write. Another wrote back many small stores to other
bytes of that page. The write was lost, and `fsync` gave `EIO`.

**Cause:** Such a page was written whole once the home had forgotten the buffered write, which cannot take a
new version.

**Fix:** The home reports a buffered write until its version expires, and until then a write-back stores only its changes.
Unlike an append, it need not wait, so the 5 s bound had no use. A buffered write also ignores the announcements of such write-backs.
It still fails if its home [restarts](append-replaces-write-after-restart.md) meanwhile.

**Cost:** Such pages take the [slow path](write-back-of-unchanged-bytes.md) for 15 minutes, instead of 5 s, after another mount's buffered write to the file.
They take it for all files of a server that has had buffered writes to over 65,536 files in that time.

**Test:** `MappedFileTest.AWriteBackOfManyStoresKeepsADelayedBufferedWrite`, `VersionAuthorityTest.ABufferedWriteOf*`.
