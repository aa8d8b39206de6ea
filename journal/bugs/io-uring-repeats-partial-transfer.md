# io_uring continued a partial transfer at its first offset

**Found by** reading the source of Linux 6.1 and 6.12.

**How it showed.** With `O_DIRECT`, the rest of a write that `ulimit -f` or an error had shortened replaced its start, and the call reported its full size.
On Linux 6.12, a read past the end of the file filled its buffer with repeated bytes.

**Cause.** io_uring submits the rest of a short transfer again. Without `FUSE_ASYNC_DIO`, [those kernels](io-uring-file-offset.md) have not advanced its offset.

**Fix.** The mount records each partial transfer of io_uring, and refuses the next request of a worker thread below its end. The call then returns the short count.

**Cost.** An unrelated io_uring call on that descriptor can get `EIO` once. If it is concurrent, it can take the continuation's refusal, and the bug shows. It also remains for a process
outside the mount's PID namespace, and on Linux 6.12 without ptrace access.

**Test.** `DirectRingTest`, which can fail only on those kernels.
