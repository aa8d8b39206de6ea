# A server's restart failed a buffered write to a file with earlier appends

**Found by:** an independent model-run test of the mount. An [earlier fix](append-replaces-write-after-restart.md) had caused it.

**Symptom:** With one mount and write-behind, `fsync` gave `EIO` after a restart or a failover, even if the last append was long past.

**Cause:** Without the home's announcements, the write knew only that the file had had an append at some time.

**Fix:** An append can replace a buffered write only in a later incarnation of their home, or 5 s after it. So a client records its versions in etcd
for its first append to a file in each incarnation, and every 2.5 s while the home reports buffered writes. The write fails only if such a version is above its own.
Reading the bytes back was rejected: it misses an append whose data is still on its way.

**Still open:** the record has no range, so the write can also fail if another mount appends elsewhere in the file while it is buffered.

**Cost:** One more etcd write, in parallel with the truncate fence, in those cases. Up to 4,093 keys, with 28 bytes for each server.

**Test:** `BufferedWriteRestartTest.*`, and `tests/known_issues/append_fails_buffered_write_across_restart.py` for the rest.
