# An io_uring call fails before the mount has probed the kernel

**Found by:** a model-run pass over the mount's tests under ThreadSanitizer, in which two tests failed at their first write.

**Symptom:** With async I/O, a direct call whose explicit offset equals the file offset got `EIO` if its slot was reused at once.
It needed a mount in the foreground that had just appeared in the mount table, or one that may not create a ring.

**Cause:** The mount saves the rings at io_uring's poll, but used that snapshot only once its probe had shown that the kernel polls.
It serves requests during the probe.

**Fix:** A request uses the snapshot whenever one exists, unless its descriptor has `O_NONBLOCK`. It has no cost.

**Test:** `UnprobedAsyncRingTest.AWriteSurvivesTheReuseOfItsSlot`. Without the fix, 31 of its 32 writes failed.
