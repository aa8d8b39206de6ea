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

**The run on Linux 6.1.197** (QEMU without KVM, on a busy host, before this fix) covered part of the append, data, lock, page cache and mapping tests: 73 passed, 36 were skipped, and 5 did not end in 200 s.
Four `KernelCacheTest` cases failed of this bug, and now pass on 6.1 and 6.12. `DataTest.AppendsFromTwoMountsAreAllKeptInOrder` failed after 198 s; its message was not kept.
With the fix, on a less busy host, that test, those five and 33 more of sizes, appends, locks and the preload library passed on 6.1.

`UnpolledDirectRingTest` expects the failure without ptrace access. It has run only on a kernel that advances the offset, and is skipped there.
