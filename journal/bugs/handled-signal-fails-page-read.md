# A handled signal made a `write` from a mapping fail with `EFAULT`

**Found by** a model-run test that recorded the clients' calls. The page waited for a failover, and the process got a SIGTERM that it handled.

**Cause.** The mount answered the read of the page with `EINTR`, which the kernel treats as a failed read.

**Fix.** Only a fatal signal interrupts the read of a page.

**Cost.** The handler runs after the page has arrived, also in `splice` and `sendfile`.

**Test.** `PausedServerMappingTest.AHandledSignalDoesNotFailACopyFromAMapping`.
