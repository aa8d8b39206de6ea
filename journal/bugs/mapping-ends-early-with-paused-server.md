# A new mapping raised SIGBUS while another server was paused

**Found by** an independent model-run test of the mount. Without parity, the bytes of an acknowledged extension lay past the kernel's size.

**Cause.** The size query needs every server, so the mount answered the notice after 500 ms without a size.

**Fix.** It first drops the last page and inflates the inode, so that the fault reaches the mount and waits. It [also does](false-end-of-file.md) while the file is open for appending.

**Test.** `PausedServerMappingTest.ANewMappingWaitsInsteadOfEndingBeforeAnExtension`.
