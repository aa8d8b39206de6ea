# io_uring lost writes on a kernel that the mount took for a fixed one

**Found by** an independent model-run test of the clients, on another build of Linux 7.3. Of three writes at offset -1 only the last remained,
and a read of 8,192 bytes from a file of 5,000 returned 8,192, with or without `O_DIRECT`.

**Cause.** The guard against [both](io-uring-file-offset.md) [bugs](io-uring-repeats-partial-transfer.md) depended on the kernel's version, and covered only `O_DIRECT`.
Newer kernels pass every io_uring call to `fuse_direct_IO`.

**Fix.** At its start, the mount reads a hidden file through a ring, with and without `O_DIRECT`, and checks the offset. If it cannot, it assumes the bug.
The guard reads `/proc`, which is too slow for every request. But `io_file_supports_nowait` polls a FUSE file before each call, with an event mask that
`poll`, `select` and `epoll` never use. So the mount answers `FUSE_POLL`, and guards only such handles and those with `O_NONBLOCK`, which are not polled.
The poll also marks a call's first request without ptrace access, and keeps the guard from refusing an ordinary `pread` after a short one.

A second such test found two false refusals. A `pread` with `O_NONBLOCK` was taken for a continuation, which now needs the poll that io_uring makes before it.
And a completed entry at offset -1 with a reused descriptor number failed reads at offset 0. An entry whose size does not fit the request no longer counts; any other still does, until the ring reuses its slot.

**Cost.** On such a kernel, io_uring at offset -1 gets `EIO`, and each of its requests reads `/proc`. The kernel also polls a write without `O_DIRECT` repeatedly before it starts a worker.
On a host with four runnable threads for each CPU, the median 4 KiB read took 2 to 7 ms instead of 0.3 to 0.6, and a write 15 to 28 ms instead of 9 to 10.
Each `poll` of a file is now a request, and other calls with `O_NONBLOCK` read `/proc` too; neither was measured.

**Test.** `DirectRingTest`, `PartialDirectRingTest` and `GuardedRingTest`. `completed_entry_fails_io_uring_read.py` expects the remaining false refusal.
