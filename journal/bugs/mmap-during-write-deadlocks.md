# `mmap` during another thread's write deadlocked the process

**Found by** an independent model-run test of the mount (4 of 4). SIGKILL ended the process, and no data was lost.

**Cause.** The cycle is in the kernel. The first `MAP_SHARED` mapping of a file holds the process's mmap lock and waits in
`fuse_file_cached_io_open` for all parallel direct writes. Such a write needs that lock if its buffer is not resident. Neither has a
request that the mount could answer.

| Option | Result |
|---|---|
| No parallel writes, or none for `O_RDWR` | Tried without the flag: no deadlock, but 5 of 5 ranks waited behind one that needed a paused server. MPI-IO, Fortran and `dd` open with `O_RDWR`. |
| Decide for each process at `open` | The flag is fixed then, and the program has one thread at that time, like `dd`. |
| An inode for each process | Not built. Two processes' mappings would no longer share memory. |
| **`FOPEN_PASSTHROUGH` with `FOPEN_DIRECT_IO`** | Chosen. It is the only other path through `fuse_file_mmap` that skips the wait. |

**Fix.** Each open file has a *backing* inode on a second FUSE connection, which only `mmap` uses. The kernel does not relate it to the
*front* inode, so the mount keeps its size, and writes its stores back before a read, write, copy, truncate, `fsync` or `close`.
The backing file shares the descriptor's handle, so a mapping still keeps a `flock` and an unlinked file.
It is no direct file, so `mmap` [drops no pages](read-into-mapping.md) any more.

On Linux 7.3, `splice` reads the front inode's pages, and a store sends no request. So a fault drops those, and `splice` [delays the stores to a mapped page](../splice-of-mapped-pages.md).

**Other mounts.** The kernel grants passthrough only with `CAP_SYS_ADMIN`. Without it, `MAP_SHARED` gives `ENODEV`, and writes are parallel.
Release 0.4.0 took the first option there, but each `mmap` could still [lose a read's bytes](read-into-mapping.md).

**Cost.** Two more requests for each `open`, and a lookup for the first. While a file is mapped and open for writing, each of the calls above
starts a thread. `syncfs`, `sync_file_range`, `POSIX_FADV_DONTNEED` and a read-only `close` no longer write stores back.

**Test.** `PausedServerMappingTest.ASharedMappingCanBeCreatedDuringAnotherThreadsWrite`. `WithoutBackingFiles.Mappings` checks the refusal,
private mappings and parallel writes in the other mode.
