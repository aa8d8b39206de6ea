# The file offset after an append

## Problem

A file that is open for writing has an [inflated inode](appends-and-kernel-caches.md). After `pwritev2(RWF_APPEND)` at offset -1, or a `write` after
`fcntl(F_SETFL, O_APPEND)`, `lseek(SEEK_CUR)` returned about 2^63. GNU make and `fdopen(fd, "a")` both set the flag that way. A sibling showed up while
writing the test: with `O_APPEND` from `open`, the offset lacked whatever another host had appended in the last 0.2 s.

## The mount has no say in the offset

From Debian's source of Linux 6.1:

| Source | Effect |
|---|---|
| `generic_write_checks_count` in `fs/read_write.c`: `if (iocb->ki_flags & IOCB_APPEND) iocb->ki_pos = i_size_read(inode);` | The start is fixed before any request. `F_SETFL` sends none either. |
| `new_sync_write`: `if (ret > 0 && ppos) *ppos = kiocb.ki_pos;` | Every successful call stores the offset. |
| `fuse_send_write` in `fs/fuse/file.c`: `ia->write.out.size > count` gives `EIO` | A reply cannot move it. |
| `fuse_file_llseek`: `SEEK_CUR` is `generic_file_llseek` | No request. |
| `fuse_dev_do_write` in `fs/fuse/dev.c`: `if (oh.error <= -512 \|\| oh.error > 0)` | A reply cannot restart the call. |

So the only reply that leaves no wrong offset is an error.

## Options

| Option | Verdict |
|---|---|
| Inflate only files with several writers, as 0.2.0 did | Not built. Shared files keep the fault, and every extending write of a lone writer reads `/proc` again. |
| Fail the first such append, and deflate | Exact, but `make > log` would fail. Kept where nothing better is possible. |
| Reply that 0 bytes were written | Not built. stdio would retry, but a program that only tests for -1 would lose its record silently. |
| Take the description with `pidfd_getfd`, and seek after the reply | Not built. The caller's next `lseek` can take the offset's mutex first. |
| **Correct the inode, fail the request, and have the kernel restart the call** | Chosen. |

The kernel rejects its own restart codes in a reply. So a thread of the mount attaches with `PTRACE_SEIZE`, and `PTRACE_INTERRUPT` stops the caller on its way back
to user mode. There the mount replaces the error with `ERESTARTNOINTR` and detaches. Nothing was written and the offset never moved, so other processes with the same
description see nothing either. It needs the same permission as `/proc/PID/syscall`, which the mount already read for every append.

The same restart fixes the sibling: an append whose offset is not the end of the file is restarted once the inode has the right size. The mount still holds the append lock
then. Only a host that extends the file without that lock can make it miss again, so the ninth attempt is served as it is.

Calls with their own offset (`pwritev2`, libaio) never move the file offset. They are served at once, and no longer end the inflation.

## What remains

Without ptrace access, under a debugger, for io_uring and on other processors than x86-64, the call cannot be restarted. The first unannounced append then fails with `ESTALE`. Without ptrace
access and for io_uring, the mount cannot tell whether the call has its own offset, so that includes those that have. `fdopen` seeks to the end after it sets the flag, so for such a caller the
mount postpones the inflation from a `SEEK_END` to the next write.

An append that is merely behind another host is not failed in those cases, because `>>` on a shared log must work. Nor is one of several requests, where an error would shorten the call.

The new test found a fault of the kernel. `fuse_direct_IO` advances a local copy of `ki_pos`, so an io_uring call at offset -1 leaves the file offset at the start
of the call, and the next one overwrites it. Linux 6.1 takes that path with `O_DIRECT`, and 7.3 always, also without `FUSE_ASYNC_DIO`. The request equals that of a
call with its own offset, so the mount can neither correct nor refuse it.

The translation of inflated offsets in later reads, writes and truncates is gone.
