# After a restart, `msync` waited for its timeout beside a buffered writer

**Found by** a model-run test that recorded the clients' calls. Another host wrote to the file with write-behind and `fsync` once a second, within 15 minutes of a server's restart.

**Cause.** `msync` then [rewrites its pages](../fences-for-mapped-stores.md), which gives way to buffered writes. The home reported those for 5 s after the latest one, even if all had ended.

**Fix.** A version's grant reports no buffered write once all mounts have [released](stores-fail-delayed-buffered-write.md) theirs.

**Remaining.** A mount whose buffer for the file never runs empty still delays the rewrite.

**Test.** `MappedFileTest.MsyncAfterARestartEndsBetweenAnotherMountsBufferedWrites`.
