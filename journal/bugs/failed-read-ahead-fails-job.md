# `run` failed a job in which no call had failed

**Found by** a model-run test of the clients. A job prefetched its restart file with `POSIX_FADV_WILLNEED` and closed it, and another host deleted the file. `run` exited with 74 in 18 of 24 rounds.

**Cause.** The kernel's read-ahead outlives `close`, and the mount reported every failed read request to the job.

**Fix.** A request that fills several pages is a read-ahead, and is not reported. If a call needs one of the pages, the kernel reads that page again alone, and that failure is reported.

**What remains.** A read-ahead of a single page looks like that second read, so its failure is still reported.

**Test.** `JobTest.AFailedReadAheadFailsTheJobOnlyIfACallNeedsItsPages`.
