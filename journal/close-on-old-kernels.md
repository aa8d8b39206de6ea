# `close` on Linux 6.1 and 6.12

## Problem

`fuse_flush` takes the inode's lock exclusively, and a write holds it shared until its reply. So a `close` waited for any write to a paused server, and every later write waited for
the `close`. [The first fix](mappings-and-holes.md#linux-61) set `FOPEN_NOFLUSH`, except for the host's first writer, with write-behind, and on a locked file. It also let `fcntl` locks outlive
a `close`, since the flush request is the only notice of one.

## What the kernel leaves to the mount

From Debian's sources of Linux 6.1.197 and 6.12.124:

| Source | Effect |
|---|---|
| `fuse_flush` in `fs/fuse/file.c`: `inode_lock(inode); fuse_sync_writes(inode); inode_unlock(inode);` | Only `FOPEN_NOFLUSH`, which is fixed at `open`, returns before it. Answering `ENOSYS` does not help: `no_flush` is tested later. |
| `fuse_direct_write_iter` | A write holds the lock until its last reply. |
| `locks_remove_posix` in `fs/locks.c` | It returns early, because FUSE keeps no local record of a lock. So no unlock request stands in for the flush. |
| `fuse_fsync`: `inode_lock(inode)` | `fsync` waits behind a write too, and no flag avoids it. |

## The three exceptions

| Work of the flush | Now |
|---|---|
| Publishing the first writer's modification time | The servers log it with each write. |
| Cancelling the transfers of a process that died between two ioctls | The transfer's fence checks `/proc` while no request is pending. Writers other than the first had lacked this. |
| Releasing `fcntl` locks | The mount lists the holder's descriptors of the file when it grants a lock, and checks them every 50 ms and before the holder's next lock. `flock` and open file description locks never needed the flush. |
| Reporting buffered writes | Nothing else can make `close` fail, so write-behind keeps the flush. |

I considered releasing a process's locks at the release request of any file that it had opened. That can drop a live lock: the request also comes when a child closes an inherited descriptor,
long after the parent did. The check in `/proc` errs only the other way. It reads the caller's system call, because the request does not say whether a lock belongs to the process.

`/proc/PID/fd` alone would not do. It is empty once the main thread has exited, and the other threads would lose their locks.

The work found a fault on all kernels. If one thread closed a descriptor while another waited in `F_SETLKW`, the mount forgot the later grant, and the lock could not be released.

## What remains

A `close` still takes the lock with write-behind, and for a descriptor that a process opens while it holds a `fcntl` lock on the file. With parity, the failover ends the wait
(`WriteBehindCloseTest`). A mount that cannot inspect the holder keeps the flush for every `open` during its lock, and does not see the `close` of an earlier descriptor. Nor does any mount see that of
a duplicate that was made after the lock. Such a lock ends with its own open file.

Without the flush, the mount cannot tell whether a child has had a descriptor. So on these kernels, the library leaves `write` to the kernel in a process that has had a child.
