# A handled SIGTERM did not end two waits under `run`

**Found by** an independent model-run test of the clients.

**Symptom.** A write in a process with a second thread, and an `open` with `O_CREAT`, waited until the service returned.

**Cause.** The library blocked the signal, so the other thread took it. Its `open` started again after `EINTR`.

**Fix.** A call that fits its buffer waits with the signal mask of the program. `open` and `write` are ordinary calls. A
`pwrite` that exceeds its buffer still defers handlers, so that none sees half of it; another thread can take the signal
then.

**Cost.** None.

**Test.** `EquivalenceTest.AHandledSigtermEndsAStalledWriteBesideAnotherThread`
