# With async I/O, the mount's memory had no useful bound

**Found by** a model-run review of the manual.

**Cause.** The mount holds a buffer for each request, and let the kernel send 65,535 of them. A caller can pass the same megabyte to all its calls, so its own memory is no bound.

**Fix.** The kernel's `max_background` is now the number of the largest requests that fit in a quarter of the host's memory. Further submissions wait in the kernel.
The mount cannot stop reading requests instead, since it waits for some of its own.

**Cost.** Once that many requests wait for one silent server, other asynchronous calls and read-ahead wait too, until its failover.

**Test.** `BackgroundLimitTest`.

**A deadlock at the limit.** A request that inspects its caller waited until that had queued its whole call, while the caller waited for the limit. A model-run test showed it with a limit of 384.
The inspection now ends there with "unknown", for which the mount already has safe rules.

**Threads.** A second model-run test sent tens of thousands of libaio calls to a mapped file beside a paused server. Each call started a thread for the write-back of its pages, and the mount crashed with 21,596 threads, whose waits then kept it from exiting.
A file's reads and writes now share 128 such threads (`MappedAsyncIoTest`). That load was not repeated at its full size. The crash has [its own entry](mount-aborts-at-thread-limit.md).
