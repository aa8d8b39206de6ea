# A terminated process waits for its stalled buffered writes

**Found by:** a model-run pass over the mount's tests under ThreadSanitizer, whose own thread blocks all signals.

**Symptom:** With write-behind and a paused server, a process that got SIGTERM did not end until the server resumed or the
mount's timeout had passed. It needed a thread that blocks SIGTERM, as the helper threads of many libraries do.

**Cause:** The last thread to exit closes the descriptors. The mount took a process for killed only if that thread did not block
the pending signal.

**Fix:** For an exiting thread, a blocked signal counts if it is in the thread's exit status. Ignoring the mask of every exiting thread would
drop the writes of a process that exits normally with a blocked signal.

**Cost:** One more read in `/proc` for each check of such a thread. The exit status needs ptrace access, so a mount without it still waits.

**Tests:** `StalledBufferTest.AProcessEndsAfterSigtermIfItsOtherThreadsBlockThatSignal`, which waited for 2 minutes without the fix, and
`AProcessThatExitsWithABlockedSignalKeepsItsWrites`.
