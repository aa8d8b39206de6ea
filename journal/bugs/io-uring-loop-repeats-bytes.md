# An io_uring loop read a file's bytes twice

**Found by** an independent model-run test of the [guard of io_uring offsets](io-uring-guard-trusts-version.md). With a buffer of 2 MiB, the second file of 1 MiB gave 2 MiB.
Beside a writable mapping that another host changed, 163 of 585 reads into ordinary memory repeated their first MiB, and linked reads got `EAGAIN`.

**Cause.** The guard took a request for the first of its call if any submission entry had its offset, also a completed one. It then expected no continuation.
The [repair of reads into mappings](page-drop-loses-read.md) made such partial transfers, since it refused every read of the process.

**Fix.** A read is a first request only if the kernel has polled before it. Where it does not poll, no other entry may span that offset.
The repair applies only while an entry reads into a mapping.

**Cost.** A read into a mapping is not repaired if its entry is reused before it starts.

**Test.** `DirectRingTest.ACompletedEntryDoesNotHideAContinuation` and `ReadIntoMappingTest.AReadIntoOtherMemoryIsWhole`.
