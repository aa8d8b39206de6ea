# io_uring continued a partial transfer at its first offset

**Found by** reading the source of Linux 6.1 and 6.12, and by the mount's tests on 6.1 in QEMU.

**How it showed.** With `O_DIRECT`, a read of 8,000 bytes from a file of 5,000 returned 8,000, with the file's start repeated.
The rest of a write whose second request had failed replaced its start, and the call reported its full size.

**Cause.** io_uring submits the rest of a short transfer again. Without `FUSE_ASYNC_DIO`, [those kernels](io-uring-file-offset.md) have not advanced its offset.

**First fix.** The mount recorded each partial transfer, and refused one request with its offset and remaining size. The call then returned the short count.
Refusing only worker threads had failed: the submitting thread runs the continuation. But an equal request could use up the record, and calls of several requests
were missed without ptrace access, or with over 256 buffers.

**Fix.** The mount [identifies the continuation by its polls](../io-uring-offsets.md#continuations).

**Test.** `RingCallTrackerTest`. `DirectRingTest.AReadPastTheEndRepeatsNoBytes` and `PartialDirectRingTest` can fail only on those kernels.

**The run on Linux 6.1.197** (QEMU without KVM, on a busy host, before the first fix) covered part of the append, data, lock, page cache and mapping tests: 73 passed, 36 were skipped, and 5 did not end in 200 s.
Four `KernelCacheTest` cases failed of this bug, and now pass on 6.1 and 6.12. `DataTest.AppendsFromTwoMountsAreAllKeptInOrder` failed after 198 s; its message was not kept.
With that fix, on a less busy host, that test, those five and 33 more of sizes, appends, locks and the preload library passed on 6.1.
