# A write-behind file that io_uring had registered was closed without a flush

**Found by** a review of the manual.

**Cause.** Only `filp_close` sends `FUSE_FLUSH`. io_uring drops a registered file with `fput`, whose release request nobody waits for. A crash of the mount then lost the buffered writes.

**Fix.** Writes of io_uring's worker threads are not buffered. Its other writes have `O_DIRECT`, and never were.

**Cost.** Those writes wait for the disks. The mount reads each buffering thread's name once a second.

**What remains.** The mount cannot see the threads of another PID namespace, whose requests equal those of `pwrite`.

**Test.** `RegisteredFileTest`.
