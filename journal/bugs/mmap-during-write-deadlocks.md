# Open: `mmap` during another thread's write deadlocks the process

**Found by** an independent model-run test of the mount (4 of 4). SIGKILL ends the process, and no data is lost.

**Cause.** The cycle is in the kernel. The first `MAP_SHARED` mapping of a file holds the process's mmap lock and waits in
`fuse_file_cached_io_open` for all parallel direct writes. Such a write needs that lock if its buffer is not resident. Neither has a
request that the mount could answer. It needs both `FOPEN_PARALLEL_DIRECT_WRITES` and `FUSE_DIRECT_IO_ALLOW_MMAP`.

| Option | Result |
|---|---|
| No parallel writes, or none for `O_RDWR` | Tried without the flag: no deadlock, but 5 of 5 ranks waited behind one that needed a paused server. MPI-IO, Fortran and `dd` open with `O_RDWR`. |
| Decide for each process at `open` | The flag is fixed then, and the program has one thread at that time, like `dd`. |
| No shared mappings | It withdraws a feature. |
| `FOPEN_PASSTHROUGH` to a second FUSE connection that serves only mappings | Not built. By the source, `mmap` then skips the wait. It needs `CAP_SYS_ADMIN`, and a second inode to keep coherent. |

**Test.** `PausedServerMappingTest.ASharedMappingCanBeCreatedDuringAnotherThreadsWrite`, which is expected to fail.
