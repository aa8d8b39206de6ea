# One thread's overlapping libaio writes applied in reverse order

**Found by** a model-run test of the clients, on a mount with async I/O. io_uring had the same fault.

**Cause.** A reader thread that copies 4 KiB overtakes one that copies 1 MiB. The two writes can then use different engines, and `WriteOrder` works within one.

**Fix.** The readers pass writes on in the order of the kernel's request ids. The ids are consecutive, so a reader waits only while a lower one is missing or held by another reader.
The id of a killed caller's request never arrives: after 2 ms, the reader interrupts the other reads to prove that nobody is copying it. `DispatchBarrier::WaitForReaders` for every write would send those signals each time.
The file's shard then makes a write wait for the earlier, overlapping ones of its thread.

**Cost.** Only with async I/O. Each request takes a mutex, and each write scans its thread's writes in progress.
fio with libaio at depth 32, three servers on tmpfs, in three alternating runs at high priority on a host with a load of about 55, in calls a second:

| Writes | Without | With |
|---|---|---|
| 4 KiB, random | 10,565, 10,444, 9,550 | 9,630, 9,554, 9,450 |
| 1 MiB, sequential | 924, 1,096, 919 | 1,000, 1,002, 894 |

**Test.** `AsyncIoTest.OverlappingWritesOfAThreadApplyInOrder`.
