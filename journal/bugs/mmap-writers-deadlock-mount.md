# Threads that wrote through `mmap` deadlocked the mount

**Found by** two independent model-run tests.

**Symptom.** With 32 threads that each mapped, filled and unmapped files, the mount stopped answering every process.

**Cause.** The reader threads read `/proc/PID/environ`, which needs the caller's mmap lock. `munmap` held that lock while it
waited for a write-back that no reader was left to receive.

**Fix.** The mount [finds a job among the caller's ancestors](../job-identity.md). The names for `top` still come from the
environment, on a thread that no request waits for.

**Cost.** Each open reads `/proc/PID/status` for each ancestor. A very short process can show as `(unknown)` in `top`.

**Test.** `CallerLockTest.ALookupReturns`
