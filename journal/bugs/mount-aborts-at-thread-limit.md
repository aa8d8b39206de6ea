# The mount aborted at its thread limit

**Found by** an independent model-run test, which reached `RLIMIT_NPROC` during `SEEK_END`, an append and a write.

**Cause.** Two places started a `std::thread` without catching its exception, and a pool without any thread failed a check.

**Fix.** Only the call that needs the thread fails, and each event loop starts its first worker with the mount.

**Test.** None in the suite yet: root is exempt from that limit.
