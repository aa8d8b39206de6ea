# The death of a mount in another PID namespace fails unrelated jobs

**Open.**

**Cause.** Such a mount cannot tell whose process has opened a file, so it connects to every job of that user. Each takes the loss of that connection for a failure.

**Why it is not fixed.** `run` could look for the mount's files among its processes' descriptors once the connection is lost. But a process may have ignored its error and exited by then, so a wrong 74 would become a wrong 0. That was not built.
A search at each open would have to follow the reply, and no request says when the kernel has installed the descriptor.

**Test.** `tests/known_issues/killed_mount_fails_unrelated_job.py` expects the failure.
