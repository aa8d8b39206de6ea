# A handled SIGTERM failed a large `pwrite` that was making progress

**Found by** an independent model-run test of the clients. On slow servers, 128 MiB got `EINTR` under `run`, and succeeded on the mount alone.

**Cause.** Such a signal ends a request after 1 s, and the library makes one request where the kernel makes 128.

**Fix.** That second starts again with each finished slice.

**Test.** `CallProgressTest`. [Slices were too coarse](signal-fails-wide-or-locked-write.md).
