# `sendfile` of a mapped file fails once the mount point has another path (open)

**Found by:** an independent model-run test of the fixes of write-behind and mappings, which caused it.

**Symptom:** After its parent directory was renamed, `sendfile` of the file's last page gave `EIO`.

**Cause:** The mount cannot lower the kernel's size without that path, and then fails the read instead of
risking padding.

**Fix:** None yet.

**Test:** `tests/known_issues/sendfile_fails_after_mount_point_change.py`.
