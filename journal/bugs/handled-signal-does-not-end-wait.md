# A handled SIGTERM did not end two waits under `run`

**Found by** an independent model-run test of the clients.

**Symptom.** A write in a process with a second thread, and an `open` with `O_CREAT`, waited until the service returned.

**Cause.** The library blocked the signal, so the other thread took it. Its `open` started again after `EINTR`.

**Fix.** A call that fits its buffer waits with the signal mask of the program. `open` and `write` are ordinary calls. A
`pwrite` that exceeds its buffer still defers handlers, so that none sees half of it. Another thread would take the signal
then, so such a call goes through the kernel if the main thread makes it, beside other threads, with a handler for SIGHUP, SIGINT, SIGQUIT or SIGTERM.
Leaving the signals unblocked would cost nothing, but a handler could then run, and exit, between two pieces.

**Cost.** Only for those calls, which includes threaded Python and MPI with gfortran. A `pwrite` of 256 MiB took 5.16, 3.95 and 4.17 s instead of 0.89, 0.86 and 0.73,
and a `pread` 0.63, 0.50 and 0.50 s instead of 0.23, 0.22 and 0.28: 4 servers in memory, 32 cores with a load average of about 100.

**Test.** `EquivalenceTest.AHandledSigtermEndsAStalledWriteBesideAnotherThread` and `SmallBufferTest.AHandledSigtermEndsALargeStalledWriteBesideAnotherThread`
