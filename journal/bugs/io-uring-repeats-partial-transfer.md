# io_uring continued a partial transfer at its first offset

**Found by** reading the source of Linux 6.1 and 6.12, and by the mount's tests on 6.1 in QEMU.

**How it showed.** With `O_DIRECT`, a read of 8,000 bytes from a file of 5,000 returned 8,000, with the file's start repeated.
The rest of a write whose second request had failed replaced its start, and the call reported its full size.

**Cause.** io_uring submits the rest of a short transfer again. Without `FUSE_ASYNC_DIO`, [those kernels](io-uring-file-offset.md) have not advanced its offset.

**Fix.** The mount records each partial transfer, and refuses one request with its offset and remaining size. The call then returns the short count.
For a call of several requests it knows only a range of offsets. Refusing only worker threads failed: the submitting thread runs the continuation.

**Cost.** An unrelated call on that descriptor that matches gets `EIO` once. If it precedes the continuation, the bug shows. It also remains
for calls of several requests without ptrace access, or with over 256 buffers.

**Test.** `DirectRingTest.AReadPastTheEndRepeatsNoBytes` and `PartialDirectRingTest`, which can fail only on those kernels.
