# A write keeps a set-user-ID bit that another mount has set (open)

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A user had a file open, root set mode 04755 on another mount, and the user's write left that
mode. Mounts are `nosuid`, so the bit matters only in a copy.

**Cause:** `ClearPrivilegeBits` trusts the mode that the mount saw last.

**Fix:** None yet. The kernel only marks the request (`FUSE_WRITE_KILL_SUIDGID` in `fuse_direct_io`), and asks for no attributes before it.

| Option | Why it was not built |
|---|---|
| A lookup for each write, or a lease on the mode | Every write of a user would wait for the metadata service. |
| The `chmod` leaves a mark on the file's servers, which their replies report | The bytes are stored first, so a writer that kills itself keeps the bit. The `chmod` would wait for a paused server. |
| The servers refuse a write that names an older mode | It is exact, but every write message and the stored file state need the mode's version, and the `chmod` waits as above. |
| A write time after the `chmod` hides the bit | It compares the clocks of two hosts, and root's writes would clear the bit too. |

**Test:** `tests/known_issues/set_user_id_kept_after_write.py`.
