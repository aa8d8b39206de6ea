# Reporting a failed write deadlocked an event loop

**Found by** an independent model-run test of the clients.

**Symptom.** On a full disk, a failed `pwrite` beside a `munmap` and an allocation hung the program and other files.

**Cause.** The report read `/proc/PID/environ` on the event loop that the write-back of `munmap` needed.

**Fix.** The mount [finds a job among the caller's ancestors](../job-identity.md), on threads that do nothing else.

**Cost.** None measured.

**Test.** `CallerLockTest.AFailedWriteReturns`
