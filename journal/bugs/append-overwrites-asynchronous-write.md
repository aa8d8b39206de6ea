# `RWF_APPEND` overwrote a completed libaio write, or failed beside an idle context

**Found by** an independent model-run test of the mount. If the inflation ended during a libaio write, the next append landed
at offset 0 (26 of 30). In a process with an idle libaio context, 54 of 7,198 synchronous appends got `ESTALE`.

**Cause.** A write inside the inflated inode left the inode's lock while it ran, and its completion did not raise the kernel's
size. And since a request could belong to an earlier call of its thread, the mount did not trust the call that it read from `/proc`.

**Fix.** [Without `FUSE_ASYNC_DIO`](io-uring-file-offset.md), every write holds the lock and its thread until the last reply.
The ordering of concurrent requests and the read of `/proc/PID/maps` are deleted.

Mounts with [async I/O](../async-io.md#the-four-losses) have the flag again, and another fix.

**Test.** `AppendTest.AnAppendFollowsAWriteDuringWhichTheInflationEnded`.
