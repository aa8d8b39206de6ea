# io_uring offsets that the kernel does not advance

## Problem

`fuse_direct_IO` advances only its own copy of a call's offset. Linux 6.1 and 6.12 take that path with `O_DIRECT`, and many later kernels always. So
[writes at offset -1 replace each other](bugs/io-uring-file-offset.md), and io_uring [continues a partial transfer at its first offset](bugs/io-uring-repeats-partial-transfer.md).
The requests equal those of correct calls. Release 0.4.0 refused the ones that it recognized, and admitted the rest, so each gap in what `/proc` showed lost data silently.

## Options

| Option | Verdict |
|---|---|
| `FUSE_ASYNC_DIO` | It does not advance the file offset. It does end partial transfers, so a mount with [async I/O](async-io.md) needs no `RingCallTracker`. |
| Refuse all io_uring calls on those kernels | Exact, but fio and every program with explicit offsets would fail. Kept where `/proc` shows nothing. |
| Admit an unknown request, and refuse a second one at its offset | Not built. The file offset is wrong after the first, and a program that rewrites a block fails. |
| Accept any fitting entry or descriptor as evidence | Built first. It let a call at offset -1 pass by an older entry: see below. Kept for `O_DIRECT`. |
| Let each entry admit one request | Not built. An entry that fails before its request, or belongs to another registered file, would still admit another call. |
| Refuse every call without `O_DIRECT` | Exact, but reads have a proof. Kept for writes. |
| **Admit a request only with evidence that it is not at offset -1, which must be a proof without `O_DIRECT`** | Chosen. |

## Evidence

An entry at offset -1 that fits the request gives `EIO`, except in the first two rows. Without any row, so does the request.

| Evidence | Why it holds |
|---|---|
| The thread is no worker, and has not polled, or writes without `O_DIRECT` | From Linux 6.12 on, a poll precedes each attempt, except with `O_NONBLOCK`, and when a worker continues a chain of linked entries. Only workers make those writes. This needs no ptrace access. |
| The thread is in a system call that makes this transfer | The call's number is not enough, since a linked entry can start at the end of any call. |
| A ring has an entry with this offset and size | Without `O_DIRECT`, the thread's kernel stack must also have `io_submit_sqes`. The program cannot reuse a slot before that function returns, so an entry at offset -1 would be visible. |
| No descriptor of the file has this file offset | A call at offset -1 starts there. Without `O_DIRECT`, the handle must be the file's only one. With it, the handle must not be a registered file without a descriptor. |
| The process has no ring | Yama hides the entries, but not the descriptors. |
| With `O_NONBLOCK`, the request is repeated after `EAGAIN` without a poll | io_uring would have polled. `EIO` instead would fail every program that sets the flag on a regular file, on a mount in a container. |

**What no mount can see.** The kernel keeps no record of a consumed entry, and a completed one stays in its slot. So an entry at offset -1 can be overwritten before its request, while
an older entry has exactly that file offset and size, or while its descriptor is closed and another one of the file is open.

- With `O_DIRECT` such a call passes. ext4 does not advance the file offset either: three overwrites of 4 KiB at offset -1 succeeded there, and left it at 0.
- Without the flag, ext4 advances it, so the mount needs a proof. A read has one. A write never has: a worker makes it after up to 127 repeated attempts, and its first offset is usually the file offset, 0.
  So these writes get `EIO`. They took 30 ms each before, which the table below shows.

`tests/known_issues/io_uring_write_passes_as_older_entry.py` shows the first case: three acknowledged writes left only the last. Its requests, and all that `/proc` shows, equal those of a program
that rewrites offset 0 with linked entries. Two refusals (`experiments/mount_answers/refuse_unproven_ring_writes.patch`) were built, with the proof of `io_submit_sqes` for writes too. Both stop that loss, and both fail correct programs:

| `EIO` for | The three writes at offset -1 | A copy of three blocks, each a read linked to its write | Three commits, each a write linked to one of the header at offset 0 |
|---|---|---|---|
| None | Only the last remains. | Succeeds | All succeed. |
| Each write at the file offset without a proof | All fail. | The first block fails. | All fail. |
| The second such write at one offset | The first succeeds. | Succeeds | Only the first succeeds. |

Unlinked rewrites of offset 0 succeeded with each. Neither was kept: they would fail these ordinary uses of links every time, to protect a program that loses the same data on ext4.
A linked call of a thread that the mount cannot see was not tested. Its request equals that of `pwrite`, so the only refusal is that of all writes from other PID namespaces.

Tests: `GuardedRingTest.AnOlderEntryAdmitsNoCallWithoutODirect`, and `DirectRingTest.AWriteAtTheFileOffsetFailsIfAWorkerStartsItAfterALink` for a write that no poll precedes, which the guard had not seen at all.

## Continuations

Matching a continuation by its offset and size cannot work, since another call of the batch can have both. But after a partial nonblocking attempt, its thread polls the file
(`io_arm_poll_handler`), with an event mask that no other poll uses. A blocking attempt is not continued.

- A worker then repeats the attempt at once, so its next request is the continuation.
- Any other thread queues it behind the rest of its batch. So the mount sends a poll notification, and answers that the file is not ready. A notification carries no events,
  so `io_poll_check_events` polls again, with a third mask, directly before the continuation.

The mount refuses that request, and the call returns its short count. This needs no offsets, sizes or ptrace access.

## Cost

Counted, for a handle that io_uring uses on such a kernel: one more poll and one notification for a partial transfer, and one read of the kernel stack for a read.
Each thread's name is read once a second. A call with `O_NONBLOCK` reads two more files in `/proc`. No round trip or flush is added.

Before the refusal of writes without `O_DIRECT`, median latency of 100 calls of 4 KiB in ms, from three alternating runs. The mount could not probe, the build had `-O1`, and the 32 cores had a load of 20.

| Call | Before | After |
|---|---|---|
| io_uring read | 1.59, 1.74, 1.67 | 1.95, 1.64, 1.50 |
| io_uring write | 33.6, 31.1, 30.3 | 36.5, 34.6, 26.1 |
| `pread` with `O_NONBLOCK` | 1.23, 0.87, 1.12 | 1.40, 1.06, 0.82 |

The larger cost is the [calls that now fail](../docs/io-uring.md): appends at offset -1, writes without `O_DIRECT`, and without ptrace access all of io_uring, and some calls with `O_DIRECT` or `O_NONBLOCK`.

## Runs on affected kernels

The test host's kernel advances every offset, so `tests/mount/direct_ring_test.cc` also ran on Debian's kernels in QEMU, without KVM. No kernel that has the bug without `O_DIRECT` was available.

| Kernel | Build | Result |
|---|---|---|
| 6.12.124 | Before | 4 of 5 selected tests failed: three writes left only the last, and reads of 300 and 4,096 bytes returned 1,000 and 8,192. |
| 6.12.124 | After | All 32 passed, including fio; after the last change, the 7 that ran again. Of 15 append tests, 14 passed. In `LargeAppendTest.IsNotSplitByAWritePastItsEnd`, io_uring returned a short count, probably because the emulated requests were [over 1 s apart](bugs/new-append-taken-for-continuation.md). |
| 6.1 | After | 10 selected tests passed. |
