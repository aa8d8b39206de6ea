# A write kept a set-user-ID bit that another mount had set

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A user had a file open, root set mode 04755 on another mount, and the user's write left that
mode. Mounts are `nosuid`, so the bit matters only in a copy.

**Cause:** The mount trusted the mode that it saw last. The kernel only marks the request (`FUSE_WRITE_KILL_SUIDGID` in `fuse_direct_io`), and asks for no attributes before it.
For `ftruncate`, `fallocate` and `copy_file_range` it uses the mode in its inode.

**Fix:** A `chmod` that sets such bits sends the file's homes an empty append announcement. An unprivileged write looks up the mode if an acknowledgement has a newer one
than the mount's last lookup, or if the home may have lost it. `ftruncate` and `fallocate` always look it up.

A lookup for each write would put the metadata service on the data path. With a lease on the mode, `chmod -R 2775` would wait for one lease for each file.

Release 0.4.0 stored the bytes first, so the bits stayed after a buffered write, or if the writer was killed. Now each version grant has the age of the latest announcement too.
If that is newer than the last lookup, the write clears the bits before it sends or buffers data. A privileged write waits for that only beside an unprivileged one.

**Cost:** Such a `chmod` waits for all homes of the file, like a truncate. An unprivileged write makes one lookup for each open file after a server's start.
Its flows then each make that lookup and repeat their handshake. A grant has 9 more bytes. These are counted, not measured.

**Test:** `PermissionTest.AUsersChangeClearsTheBitsThatAnotherMountHasSetSinceTheOpen`, `AWriteClearsTheSetUserIdBitThatAClientHasSetBeforeManyAppends`,
`ABufferedWriteClearsTheBitsThatAnotherMountHasSetSinceTheOpen` and `AWriteThatNeverReturnsClearsTheBitsBeforeItStoresData`.
