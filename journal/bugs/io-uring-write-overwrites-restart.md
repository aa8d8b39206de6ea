# A killed job's io_uring write replaced its restart's checkpoint

**Found by** an independent model-run test of the clients.

**Symptom.** 10 of 16 files got bytes of the dead job.

**Cause.** The kernel sent the write as a background request, which gets no interrupt and outlives its process.

**Fix.** [Without `FUSE_ASYNC_DIO`](io-uring-file-offset.md), a thread of the process waits for the request, and SIGKILL
cancels it.

**Cost.** That of the linked change.

**Test.** `WriterExitTest.TheIoUringWriteOfAKilledProcessEnds`
