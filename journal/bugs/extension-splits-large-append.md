# A write past the end split a large append

**Found by** an independent model-run test of the mount.

**Cause.** Each request of the call went to the current end of the file, which a plain write moves without the append lock.

**Fix.** A later request follows the previous one. If that range has data, the call returns a short count. If the
[size of the call](lost-append-lock-splits-record.md) is unknown (several control blocks of libaio, io_uring, no ptrace access), a request continues its thread's previous one if that was full, ended at its kernel offset, and no barrier came between them.
That fails for an inflated inode (`RWF_APPEND`), and for over 256 small buffers.

**Test.** `LargeAppendTest.IsNotSplitByAWritePastItsEnd`.
`append_of_libaio_batch_is_split.py` and `append_of_many_buffers_is_split.py` expect those failures.
