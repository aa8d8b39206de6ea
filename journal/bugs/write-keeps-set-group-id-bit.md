# A write kept the set-group-ID bit of a file that is not executable

**Found by** a model-run comparison with ext4.

**Cause.** The mount had the rule of Linux before 6.2, which clears that bit only with group execution. Linux now also clears it for a caller outside the file's group, in a write, truncate or `chown`.

**Fix.** The bits depend on the caller. A `chmod` or `chgrp` that leaves such a bit is announced to the homes like [other bits](set-user-id-kept-after-write.md).
The `ModeTracker` keeps the file's group, so that the writes of its members need no lookup. A caller whose groups the mount cannot see counts as a member, as in the other permission checks.

**Cost, counted.** For files with that bit only: each unprivileged write reads its caller's groups from `/proc`, and a `chmod` or `chgrp` waits for the homes.

**Test.** `PermissionTest.OnlyAUserOutsideItsGroupClearsTheSetGroupIdBitOfADataFile`.
