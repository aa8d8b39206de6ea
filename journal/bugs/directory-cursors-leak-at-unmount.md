# The cursors of open directories leak at the end of a mount

**Found by:** LeakSanitizer, in a model-run pass over the mount's tests.

**Symptom:** A mount that ended with an open directory left 744 bytes allocated. Only `make test-asan` could notice it.

**Cause:** Only the kernel had the cursor's address, and it sends no release after the end of the connection.

**Fix:** The mount owns the cursors. Each `opendir` and `closedir` takes a mutex.

**Test:** `UntracedLostWatchTest.SeeksSucceedAfterALazyUnmount` under `make test-asan`, if the release comes too late.
