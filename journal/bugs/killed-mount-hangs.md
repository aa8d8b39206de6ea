# A killed mount hung until `umount -f`

**Found by** reading the code. On Linux 6.1 under QEMU, a page fault outlived the SIGKILL of its mount.

**Cause.** A thread that drops pages waits for their reads, uninterruptibly on that kernel. It kept the FUSE device open, so
the kernel never failed those reads. On Linux 7.3 the wait is killable.

**Fix.** A child process, `sf-fuse-abort`, aborts the connection if the killed mount has not exited after 2 s.

**Test.** `PausedServerMappingTest.KillingTheMountEndsAWaitingFault`.
