# A failed asynchronous write truncated another mount's data

**Found by** an independent model-run test of the mount. A 4 MiB libaio append reached its quota, and the file shrank
from 100,006 bytes to 6.

**Cause.** With `FUSE_ASYNC_DIO`, one failed request fails the whole call, and the kernel then truncates the file to its own
copy of the size. The mount had counted the call's first request into that copy, so it took the truncate for a program's.

**Fix.** [Without the flag](io-uring-file-offset.md), such a call returns a short count, and the kernel sends no truncate.

Mounts with [async I/O](../async-io.md#the-four-losses) have the flag again, and another fix.

**Test.** `AppendTest.AnAppendThatReachesTheQuotaKeepsTheDataOfAnotherMount`.
