# A lost append lock split a record

**Found by** an independent model-run test of the clients (5 of 5). A mount was paused past its lease during an append of 64 MiB, which
then returned its full size with another host's record inside.

**Cause.** A later request of the call took the lock again.

**Fix.** Such a request [follows the previous one](extension-splits-large-append.md), and fails if that range has data, so the call returns a short count. By the code, the fault
remains where the mount cannot read the call's size: for libaio, io_uring and without ptrace access.

**Test.** `AppendOrderTest.ALargeAppendEndsWhereItsMountHasLostTheLock`.
