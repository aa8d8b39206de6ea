# Another mount's stores failed a buffered write that was delayed by 5 s

**Found by:** an independent model-run test of the fixes of write-behind and mappings, which caused it.

**Symptom:** A mount was paused for 6 s with a buffered write. Another wrote back many small stores to other
bytes of that page. The write was lost, and `fsync` gave `EIO`.

**Cause:** Such a page was written whole once the home had forgotten the buffered write, which cannot take a
new version.

**Fix:** The home reports a buffered write until its mount releases its version or that expires, and until then a write-back stores only its changes.
Unlike an append, it need not wait, so the 5 s bound had no use. A buffered write also ignores the announcements of such write-backs.
It still fails if its home [restarts](append-replaces-write-after-restart.md) meanwhile.

The first fix had no release, so such pages took the [slow path](write-back-of-unchanged-bytes.md) for 15 minutes after any buffered write.
An independent model-run test measured 17 s instead of 0.7 s for 16 MiB.

**Cost:** One call to each home whenever a file's buffer runs empty. If that call is lost, as when the mount dies, the slow path still lasts 15 minutes.

**Test:** `MappedFileTest.AWriteBackOfManyStoresKeepsADelayedBufferedWrite`, `MappedFileTest.SmallIntegers*`, `VersionAuthorityTest.ABufferedWriteOf*`.
