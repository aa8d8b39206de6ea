# `run` exited with 0 after a write beyond `ulimit -f`

**Found by** an independent model-run test of the clients. The program ignored `SIGXFSZ` and the error.

**Cause.** `generic_write_check_limits` refuses or shortens the write before FUSE sends a request, and the kernel discards an ignored signal.

**Fix.** The library checks the results of `write`, `writev`, the `pwrite` family and `ftruncate`, and tells the mount.
**Still open** for C stdio, asynchronous I/O, static programs and `--no-preload`: only tracing every process would show those.

**Cost.** A `getrlimit` call after each short write.

**Test.** `JobTest.AWriteBeyondTheFileSizeLimitFailsTheJob`, which expects the failure without the library.
