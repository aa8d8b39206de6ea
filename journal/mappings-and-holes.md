# Shared mappings, holes, and older kernels

## Shared mappings

`numpy.load(mmap_mode="r")` and scipy's netCDF reader got `ENODEV`, because the kernel refuses `MAP_SHARED` on a file that bypasses the page cache.

| Option | Verdict |
|---|---|
| Open read-only files through the page cache | Not built. Every `read` would then cost a size query and an invalidation, or be stale. |
| `FUSE_DIRECT_IO_ALLOW_MMAP`, and fail the write-back | Not built. The flag covers writable mappings too, and the mount never hears of `mmap`. Stores would be lost silently. |
| The flag, and write whole pages back as NFS does | Not built. A page would undo another host's acknowledged bytes. |
| **The flag, and write back only what differs from a copy of the page** | Chosen. Copies are kept only while the file is open for writing, up to 512 MiB. Past that the kernel's pages are dropped. |

Changes that are less than 16 bytes apart are merged, or an array of numbers would become one extent each. The flag is set only from Linux 6.9 on: a
patch on the kernel's mailing list shows that it first made all writes of a file exclusive. For older kernels, the preload library turns a shared mapping of a read-only descriptor into a private one.

## Holes

`SEEK_DATA` and `SEEK_HOLE` ask each home for the first match in its index, in pages that grow from 16 to 4,096 fragments, and stop at the best answer so far.
The server rounds data to blocks of 4 KiB. In the client, a file with many tiny gaps would need a round trip for each block.

`tar` and `cp` seek only if `st_blocks` is small, so `stat` needs a figure at no cost:

| Option | Verdict |
|---|---|
| Scan or sample the index in each size query | Not built. `open` makes the same query, on every server. |
| A key of its own for each file | Not built. It adds a write to the index for each file in each commit. |
| **A counter in the file's index entry, which each commit rewrites anyway** | Chosen. |

The counter includes overwritten fragments until they are freed, so the client limits it to each home's share of the size. A home that does not answer, or whose entry is from
disk format 1, counts as dense. A file that is not empty has at least one block, because `tar` does not read a file without blocks.

## Linux 6.1

`fuse_flush` of Linux 6.1 and 6.12 takes the inode's lock exclusively, and each write holds it shared until its reply. So any `close`, including that of an inherited
descriptor at `exec` or exit, waited for a write to a paused server, and every later write waited for the `close`.

`FOPEN_NOFLUSH` skips the step, but the flush request is also the only notice of a `close`:

| Work of the flush | Without it |
|---|---|
| Reporting buffered writes | Impossible, so write-behind keeps the flush. |
| Releasing `fcntl` locks | The release request follows the last `close` by a moment, so a conflicting `F_SETLK` waits 250 ms, as `flock` does. A file that is locked at `open` keeps the flush. |
| Publishing the modification time | It arrives a moment later. The host's first writer keeps the flush, so that a file with one writer has its time when `close` returns. |

That first writer's `close` could still wait: see [`close` on Linux 6.1 and 6.12](close-on-old-kernels.md).

Under QEMU without KVM, address space randomization made each process translate its code again: a test took 40 s, and 20 s with `norandmaps`.

## Checks

| Suite | Result |
|---|---|
| fsx over two mounts, without mappings, 10,000 operations | Passed |
| fsx on one mount, with mapped reads and writes, 5,000 operations | Passed |
| fsx over two mounts, with mappings | SIGBUS within 200 operations. I did not trace it, but expect it: fsx touches a mapped page just after the other mount has extended the file, before the poll has raised the kernel's size. [Size watches](size-watches.md) fixed that. |
| 23 of ROMIO's tests, with ranks on two mounts, alone and under `run` | 22 passed. `error` fails on ext4 too, on the text of Open MPI's message. |

The first version of the write-back lost a write of the preload library. That write bypassed the kernel, and the invalidation after it then wrote an older store of the same page back.
The mount now passes the library's calls on a mapped file to the kernel, which writes the page back first.
