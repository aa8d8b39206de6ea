# A thread's libaio write replaced its later `pwrite` under `run`

**Found by** a model-run test of the fix for the order of a thread's asynchronous writes: in 2 to 8 of 15 rounds, without a fault.

**Cause.** The preload library passes a `pwrite` in an ioctl. Neither the order of dispatch nor the table of overlaps covered those.

**Fix.** With async I/O, an ioctl is dispatched after the writes with lower ids, and a transfer waits for its thread's overlapping writes.
The same test found that this wait had no deadline, so that N overlapping writes to a stalled server took N timeouts to fail. It now ends after one.

**Test.** `AsyncIoTest.APwriteFollowsAnOverlappingWriteOfItsThread`, with the preload library. Only the tester's script shows the deadline.
