# A dead mount's buffered write blocked appends for good

**Found by:** an independent model-run test of the fixes of write-behind.

**Symptom:** While another mount updated a header once a second, appends failed with `EIO` at their timeout.

**Cause:** Each buffered write renewed the file's highest end offset.

**Fix:** Only a write that reaches that end renews it.

**Test:** `VersionAuthorityTest.ABufferedEndExpiresDespiteLaterWritesBelowIt`.
