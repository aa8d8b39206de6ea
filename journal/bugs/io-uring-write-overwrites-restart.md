# A killed job's io_uring write replaced its restart's checkpoint

**Found by** an independent model-run test of the clients.

**Symptom.** 10 of 16 files got bytes of the dead job.

**Cause.** The kernel sent the write as a background request, which gets no interrupt and outlives its process.

**Fix.** [Without `FUSE_ASYNC_DIO`](io-uring-file-offset.md), a thread of the process waits for the request, and SIGKILL
cancels it.

**Cost.** That of the linked change.

Mounts with [async I/O](../async-io.md#the-four-losses) have the flag again, and another fix.

**Test.** `WriterExitTest.TheIoUringWriteOfAKilledProcessEnds`
