# A close subtracts the earliest time

**Found by:** UndefinedBehaviorSanitizer, in a model-run pass over the mount's tests.

**Symptom:** A signed overflow in a `close` that waits for the intent of a file whose buffer has never had a batch. If the
difference wraps, the buffer never counts as stalled, so a killed process waits for the metadata service.

**Cause:** The buffer's progress time starts as `TimePoint::min()`, and the close subtracted it from the current time.

**Fix:** It compares the two times. It has no cost.

**Test:** `WriterExitTest.ABufferedWriteThatWaitsForItsVersionEndsWithItsProcess` under `make test-asan`, if the commit of the intent is slow.
