# `run` exited with 0 after a write beyond `ulimit -f`

**Found by** an independent model-run test of the clients. The program ignored `SIGXFSZ` and the error.

**Cause.** `generic_write_check_limits` refuses or shortens the write before FUSE sends a request, and the kernel discards an ignored signal.

**Fix.** The library checks the results of `write`, `writev`, the `pwrite` family and the calls that copy (`splice` too) or set a size, and tells the mount.
It checks a POSIX aio write before its submission, and the error flag of a C stream at `fclose`, `rewind` and `exit`.
**Still open** for static programs and `--no-preload`: only tracing every process would show those. The library also misses libaio, io_uring,
`truncate` by path, aio appends, and a stream that ends with `_exit` or whose flag `clearerr` or `freopen` has cleared.
The results of libaio and io_uring arrive in rings that the program reads without a call to libc.

**Cost.** A `getrlimit` call for each short write, aio write and `fclose`.

**Test.** `JobTest.AWriteBeyondTheFileSizeLimitFailsTheJob` and `OtherCallsBeyondTheFileSizeLimitFailTheJob`, which expect the failure without the library.
`tests/known_issues/run_misses_asynchronous_write_beyond_limit.py` expects it for libaio and io_uring.
