# A killed process left zeros in a shared log

**Found by** an independent model-run test of the clients.

**Symptom.** 19 of 60 logs that two threads shared had a gap. So did a log whose descriptor was sent with a raw `sendmsg`.

**Cause.** The library advanced the file offset before it wrote, if it knew of no other user of that offset. It could not
know of stdio or raw system calls.

**Fix.** `write` and `read` are always ordinary calls, so the kernel locks the offset.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `StalledServerTest.AKilledProcessLeavesNoGapInALogThatItsThreadsShare` and
`SharedLogTest.AKilledWriterLeavesNoGapBeforeTheReceiverOfItsDescriptor`
