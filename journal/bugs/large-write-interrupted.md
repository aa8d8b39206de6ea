# A handled SIGTERM failed a large write that was making progress

**Found by** an independent model-run test of the clients.

**Symptom.** A write of 1 GiB under `run` gave `EINTR` after 1 s.

**Cause.** The library measured the wait from the start of the call.

**Fix.** The mount measures it for each piece, as for the requests of the kernel. An interrupt after the first piece gives a
short count.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `SmallBufferTest.AHandledSigtermDoesNotFailAWriteThatHasMadeProgress`
