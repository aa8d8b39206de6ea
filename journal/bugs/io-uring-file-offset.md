# io_uring writes at the file offset replaced each other

**Found by** a test of append offsets, and confirmed by an independent model-run test of the mount: three acknowledged
writes at offset -1 left only the last.

**Cause.** With `FUSE_ASYNC_DIO`, the kernel passes libaio and io_uring calls to `fuse_direct_IO`, which advances only
its own copy of the offset.

**Fix.** The mount no longer requests the flag. One build of Linux 7.3 then advances the offset. By their source, Linux 6.1 and 6.12
still take that path for a descriptor with `O_DIRECT`, and [another build of 7.3](io-uring-guard-trusts-version.md) takes it always.

**On those kernels** the mount refuses such calls with `EIO`. At first it admitted appends, which left the offset at the start of their record, and every request whose submission entry it could
not identify: without ptrace access, after the entry's reuse, or for some registered files. It now [needs evidence](../io-uring-offsets.md) to admit a request.

| Other option | Why not, by the source of Linux 6.1.197 and 6.12.124 |
|---|---|
| Set the offset from the mount | `kiocb_done` stores the unchanged one afterwards. |
| `FOPEN_STREAM` | It forbids `pread` and `lseek`. |
| No `FOPEN_DIRECT_IO` for an `open` with `O_DIRECT` | It advances the offset, but serializes all direct writers, and `F_SETFL` (as in `dd`) then gives cached writes. |

**Cost,** until [async I/O](../async-io.md) brought the flag back. `io_submit` returns when its calls have ended, so one thread has one call in flight, and its later calls wait behind one that needs a
paused server. fio at depth 32 with 64 KiB calls, on a busy machine: libaio wrote 28 MiB/s instead of 223 and read 45 instead of 418; io_uring 31 instead of 261, and 48 instead of 703.

**Test.** `FileOffsetAppendTest.WritesAtTheFileOffsetAdvanceIt`, `DirectRingTest.WritesAtTheFileOffsetDoNotReplaceEachOther` and `WritesToARegisteredFileDoNotReplaceEachOther`,
`GuardedRingTest` and `UntracedRingTest`.
