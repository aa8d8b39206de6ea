# A write keeps a set-user-ID bit that another mount has set (open)

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A user had a file open, root set mode 04755 on another mount, and the user's write left that
mode. Mounts are `nosuid`, so the bit matters only in a copy.

**Cause:** `ClearPrivilegeBits` trusts the mode that the mount saw last.

**Fix:** None yet. A lookup for each write would put the metadata service on the data path. The `chmod` would
have to leave a mark on the file's servers, which their replies to writes report.

**Test:** `tests/known_issues/set_user_id_kept_after_write.py`.
