# A write kept a set-user-ID bit that another mount had set

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A user had a file open, root set mode 04755 on another mount, and the user's write left that
mode. Mounts are `nosuid`, so the bit matters only in a copy.

**Cause:** The mount trusted the mode that it saw last. The kernel only marks the request (`FUSE_WRITE_KILL_SUIDGID` in `fuse_direct_io`), and asks for no attributes before it.
For `ftruncate`, `fallocate` and `copy_file_range` it uses the mode in its inode.

**Fix:** A `chmod` that sets such bits sends the file's homes an empty append announcement. An unprivileged write looks up the mode if an acknowledgement has a newer one
than the mount's last lookup, or if the home may have lost it. `ftruncate` and `fallocate` always look it up.

A lookup for each write would put the metadata service on the data path. With a lease on the mode, `chmod -R 2775` would wait for one lease for each file.

**Still open:** the bytes are stored before the bits are cleared. So the bits stay if the writer is killed in between, and with write-behind until a write that follows the
acknowledgement. That needs the announcement in the reply to `BufferedVersionRequest`, and servers that refuse a write with an older mode; neither is built.

**Cost:** Such a `chmod` waits for all homes of the file, like a truncate. An unprivileged write makes one lookup for each open file after a server's start.

**Test:** `PermissionTest.AUsersChangeClearsTheBitsThatAnotherMountHasSetSinceTheOpen`, `AWriteClearsTheSetUserIdBitThatAClientHasSetBeforeManyAppends`,
and `tests/known_issues/set_user_id_kept_after_write.py` for write-behind.
