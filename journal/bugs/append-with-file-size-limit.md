# Under `ulimit -f`, a small append raised SIGXFSZ

**Found by** an independent model-run test of the mount. It killed a process that appended 6 bytes with `RWF_APPEND`, or with `O_APPEND` from `fcntl`.

**Cause.** The kernel checks the inflated offset against the limit, before any request.

**Fix.** A file is not inflated while it has one descriptor for writing, whose opener has such a limit. With two it still is, so that ranks do not wait for each other.

**Cost.** The extending writes of such a descriptor run one at a time, and each reads `/proc`.

**Test.** `SizeTest.AnUnannouncedAppendSucceedsBelowTheFileSizeLimit`.
