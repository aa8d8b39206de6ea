# Size watches: a new mapping after another host's extension

## Problem

fsx over two mounts got SIGBUS on a mapped read after 38, 70 and 135 operations with seeds 1 to 3. In each log, the operation before it had
extended the file through the other mount, by a write or a truncate. The poll raises the kernel's size only after up to 200 ms.

The same stale size also lost data. A store into the last page, past that size but inside the file, raised no signal, and the kernel left it out of the write-back.

## What the kernel does

From Debian's sources of Linux 6.1.197 and 6.12.124:

| Step | Source | Effect |
|---|---|---|
| `mmap` | `fuse_file_mmap` in `fs/fuse/file.c` | It sends no request, but calls `invalidate_inode_pages2`. So the *bytes* of a new mapping were always current. |
| A fault | `filemap_fault` in `mm/filemap.c`: `if (unlikely(index >= max_idx)) return VM_FAULT_SIGBUS;` | No request past the inode's size. |
| Write-back | `fuse_send_writepage`: `inarg->size = size - inarg->offset` | It ends at the inode's size. |

So the mount has no say during these calls. It has one before them: the inode's size must be large enough by the time that the writer's call returns.

## Options

| Option | Verdict |
|---|---|
| Query the size in the preload library's `mmap` | Not built. It leaves the mount alone wrong. |
| Keep every open inode [inflated](appends-and-kernel-caches.md) | Not enough. `SEEK_END` and `O_APPEND` need the exact size. So does a cached partial last page: on Linux 7.3, `sendfile` would return its padding. fsx does `SEEK_END` after every operation. |
| Keep a dirty page in the cache, so that `mmap` sends a write | Not built. It needs a shared mapping in the mount, which makes all writes of the file exclusive (`fuse_dio_wr_exclusive_lock`). |
| Extend the read leases to the end of the file | Not built. Each `open` would make the next extension wait for up to 250 ms, and a file that is being written gets no lease. |
| **Servers notify the watching mounts, and delay the acknowledgement for one round trip** | Chosen. |

Each size query of a mount is preceded, in the same packet, by a watch. Only a size mark or a truncate can change the size, so the server checks there. A watch ends with
its first notice. The mount answers in the cheapest way that is exact:

| State of the file on the mount | Answer |
|---|---|
| No readable descriptor | Nothing. A later `open` queries the size. |
| The inode can be inflated | Inflate it. That covers all later extensions and needs no server. The next poll watches again. |
| Its last page is cached, it is open with `O_APPEND`, or a `SEEK_END` is under way | Query the size, which watches again, and raise the inode's. |

My first design always queried. With 64 hosts that follow one growing file on 64 servers, each write would have cost 4,096 queries.

A checkpoint of new files sends no watch, since a create needs no size query. A shared file costs each server one notice for each host, once.

The prompt raise exposed a false `ESTALE`. Without ptrace access, an `ftruncate` to any size between the inode's old and new one counted as possibly the kernel's own.
The filter now remembers the sizes that a raise has skipped. Waiting for a barrier before the answer would have fixed it too, but two appending hosts would then wait for each other.

## What remains bounded

A writer waits at most 1 s for a mount, and a mount at most 500 ms for its size query. Otherwise a paused host or an unrelated server would stop the writer. Watches are not durable
either, and are renewed at the poll after a server has restarted or failed over. In those cases the size follows with the poll, as it did before.

Pages that an *existing* mapping has cached also still follow with the poll. A notice for every overwrite would put a round trip to each reading host into every write.

## Checks

On commit ededebb, with two mounts: fsx passed 10,000 operations in each of seven runs, four with mappings and three without, alone and under `run`. 23 of ROMIO's tests and 9 of
HDF5 1.14.0's parallel tests passed, with ranks on both mounts, alone and under `run`. So did Zarr 3.3 with nested groups, xarray, NumPy's and SciPy's mappings, `tar` and `cp -a`.
