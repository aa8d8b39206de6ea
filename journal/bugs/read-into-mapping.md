# `pread` into a shared mapping lost its bytes

**Found by** an independent model-run test of the mount. 35 of 103 reads were lost while another process opened the file, and 7 of 259 during another mount's writes.

**Cause.** Each `open`, each new modification time and each change dropped all pages, also those that a direct read had pinned.

**Fix.** An `open` keeps mapped pages, attribute replies drop none (`FUSE_EXPLICIT_INVAL_DATA`), and a change drops only its range.
Without a [backing file](mmap-during-write-deadlocks.md), the kernel's `fuse_file_mmap` drops all pages, without a request, so such a mount refuses `MAP_SHARED` with `ENODEV`.

**Test.** `MappedFileTest.AReadIntoAMappingSurvivesOpensAndWritesToOtherPages`.
