# An append that raced a growing truncate replaced a buffered write

**Found by:** an independent model-run test of the fixes of write-behind.

**Symptom:** With three mounts and no fault, 9 to 12 of 400 headers were replaced, and `fsync` succeeded.

**Cause:** The home forgot the buffered write's end when it granted the truncate's version, although that
truncate had not committed and removed nothing.

**Fix:** The home keeps the end until it expires.

**Cost:** An append waits for up to 5 s after a truncate has cut a buffered write.

**Test:** `VersionAuthorityTest.ABufferedEndOutlastsATruncateGrant`.
