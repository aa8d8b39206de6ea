# `run` exited with 0 after a write beyond `ulimit -f`

**Found by** an independent model-run test of the clients. The program ignored `SIGXFSZ` and the error.

**Cause.** `generic_write_check_limits` refuses or shortens the write before FUSE sends a request, and the kernel discards an ignored signal.

**Fix.** The library checks the results of `write`, `writev`, the `pwrite` family and the calls that copy (`splice` too) or set a size, and tells the mount.
It checks a POSIX aio or libaio write before its submission, and the error flag of a C stream before anything clears it and at `exit` or `_exit`.
An append's offset depends on the queued ones before it, so the library also reads its result: for libaio from the completion queue, and for POSIX aio from the
last control block of each descriptor. If the program has reused that block without asking for the result, a file that has reached the limit counts as a failure.
It reports a `truncate` by path to `run` itself, since closing a descriptor for the report would release the process's locks.

**Limit.** Linux applies the limit in generic code, in the same way on ext4 and NFS, and the program gets its error or short count.
No file system's server sees the call. So static programs, `--no-preload` and raw system calls could be checked only by
[tracing every process](../calls-on-dead-mounts.md#options), and io_uring needs no system call at all. Enforcing the limit in the mount instead
would need `run` to lift it, but `ulimit -f` sets the hard limit too.

**Cost, counted.** A `getrlimit` call for each short write, asynchronous submission, `fclose` and `_exit`. Under a limit, an asynchronous append also makes an `fstat`,
and `io_submit` makes one system call for each control block.

**Test.** `JobTest.*FileSizeLimit*`.
