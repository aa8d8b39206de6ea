# `run` exited with 0 after a write beyond `ulimit -f`

**Found by** an independent model-run test of the clients. The program ignored `SIGXFSZ` and the error.

**Cause.** `generic_write_check_limits` refuses or shortens the write before FUSE sends a request, and the kernel discards an ignored signal.

**Fix.** The library checks the results of `write`, `writev`, the `pwrite` family and the calls that copy or set a size, and tells the mount.
It checks a POSIX aio write before its submission, and the error flag of a C stream at `fclose`, `rewind` and `exit`.
**Still open** for static programs and `--no-preload`: only tracing every process would show those. The library also misses libaio, io_uring, `splice`,
`truncate` by path, aio appends, and a stream that ends with `_exit` or whose flag `clearerr` or `freopen` has cleared.

**Cost.** A `getrlimit` call for each short write, aio write and `fclose`.

**Test.** `JobTest.AWriteBeyondTheFileSizeLimitFailsTheJob` and `OtherCallsBeyondTheFileSizeLimitFailTheJob`, which expect the failure without the library.
