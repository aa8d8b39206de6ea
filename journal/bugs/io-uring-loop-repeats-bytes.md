# An io_uring loop read a file's bytes twice

**Found by** an independent model-run test of the [guard of io_uring offsets](io-uring-guard-trusts-version.md). With a buffer of 2 MiB, the second file of 1 MiB gave 2 MiB.
Beside a writable mapping that another host changed, 163 of 585 reads into ordinary memory repeated their first MiB, and linked reads got `EAGAIN`.

**Cause.** The guard took a request for the first of its call if any submission entry had its offset, also a completed one. It then expected no continuation.
The [repair of reads into mappings](page-drop-loses-read.md) made such partial transfers, since it refused every read of the process.

**Fix.** A read is a first request only if the kernel has polled before it. Where it does not poll, no other entry may span that offset.
The repair applies only while an entry reads into a mapping.

A later test showed that another read of the same batch could use up the record of a continuation, or the poll before it. The record now has the
call's exact offset where the kernel polls, and a minimum size. A handle with `O_NONBLOCK` stays guarded after its first poll.

That still failed if the other read had the continuation's offset and size, such as reads of 8 and 4 KiB at the start of a file of 4 KiB.
The mount now [identifies a continuation by its polls](../io-uring-offsets.md#continuations), and keeps no such records.

**Cost.** A read into a mapping is not repaired if its entry is reused before it starts.

**Test.** `DirectRingTest.AReadPastTheEndRepeatsNoBytes` and `NoOtherReadIsTakenForAContinuation`, and `ReadIntoMappingTest.AReadIntoOtherMemoryIsWhole`.
