# io_uring writes at the file offset replaced each other

**Found by** a test of append offsets, and confirmed by an independent model-run test of the mount: three acknowledged
writes at offset -1 left only the last.

**Cause.** With `FUSE_ASYNC_DIO`, the kernel passes libaio and io_uring calls to `fuse_direct_IO`, which advances only
its own copy of the offset.

**Fix.** The mount no longer requests the flag, and Linux 7.3 then advances the offset. By their source, Linux 6.1 and 6.12
still take that path for a descriptor with `O_DIRECT`.

**Open on those kernels.** `fuse_direct_write_iter` chooses the path from the descriptor's flag alone, which no reply changes. `kiocb_done` then stores
the unchanged offset, also over one that the mount might set meanwhile. The request equals that of a call with its own offset, so the mount cannot refuse it either.

**Cost.** `io_submit` returns when its calls have ended, so one thread has one call in flight, and its later calls wait behind one that needs a
paused server. fio at depth 32 with 64 KiB calls, on a busy machine: libaio wrote 28 MiB/s instead of 223 and read 45 instead of 418; io_uring 31 instead of 261, and 48 instead of 703.

**Test.** `FileOffsetAppendTest.WritesAtTheFileOffsetAdvanceIt`, and `AppendOffsetTest.ADirectWriteOfIoUringAdvancesTheFileOffset`, which is expected to fail there.
