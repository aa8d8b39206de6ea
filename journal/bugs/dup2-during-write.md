# `dup2` during a `write` overwrote another file's records

**Found by** an independent model-run test of the clients.

**Symptom.** 57 of 8,083 records were lost, and large writes got `EBADF`.

**Cause.** The library used the descriptor number in several system calls: to reserve the offset, to start the transfer and
to continue it.

**Fix.** `write` and `read` are always ordinary calls, so the kernel locks the offset. A `pwrite` is one ioctl for each
buffer, and names its file. A private duplicate of the descriptor was rejected, because closing it releases `fcntl` locks.

**Cost.** See [Exact calls only](../exact-calls.md). A call that exceeds its buffer returns a short count if its descriptor
is replaced.

**Test.** `EquivalenceTest.AWriteContinuesOnItsFileWhenItsDescriptorIsReplaced`
