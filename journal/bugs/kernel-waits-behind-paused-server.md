# Open: waits that the kernel adds to a paused server's

**Found by** independent model-run tests of the mount. By the source of Linux 6.12, no reply or option avoids them.

| Wait | Cause |
|---|---|
| `fsync` and `SEEK_END` behind a waiting write, and later writes behind them | `fuse_fsync` and `fuse_file_llseek` lock the inode exclusively before any request. The write holds that lock until its reply, which must mean that it is durable. |
| `msync` after SIGKILL | `file_write_and_wait_range` and `fuse_sync_writes` sleep uninterruptibly. Only a failed write-back ends that, and would lose other processes' stores to the same pages. |
| An io_uring or libaio call behind another of its thread | Only `FUSE_ASYNC_DIO` makes them concurrent. It is set for the whole connection, so this remains on mounts without [async I/O](../async-io.md). |

With parity, the failover ends each of them.

**Tests.** Expected to fail: `SharedWriterTest.FsyncDoesNotWaitForAnotherDescriptorsWrite`, `PausedServerMappingTest.AKilledProcessDoesNotWaitForWriteBack`
and `paused_server_blocks_io_uring_writes.py`.
