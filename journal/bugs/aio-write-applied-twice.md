# An `aio_write` was repeated over a later write

**Found by** two independent model-run tests.

**Symptom.** `aio_error` stored the old bytes again, after the submitting thread had exited. A write that a quota or a lock
had refused also landed late.

**Cause.** When the mount had dropped or refused a transfer, the library repeated it at the next query.

**Fix.** The library leaves POSIX aio to the C library, whose threads make ordinary calls.

**Cost.** The requests of one descriptor run one at a time, as on the mount alone.

**Test.** `EquivalenceTest.AFinishedAioWriteIsNotRepeated`
