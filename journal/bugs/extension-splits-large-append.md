# A write past the end split a large append

**Found by** an independent model-run test of the mount.

**Cause.** Each request of the call went to the current end of the file, which a plain write moves without the append lock.

**Fix.** A later request follows the previous one. If that range has data, the call returns a short count. This needs the
[size of the call](lost-append-lock-splits-record.md).

**Test.** `AppendOrderTest.AWritePastItsEndDoesNotSplitALargeAppend`.
