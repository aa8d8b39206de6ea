# The mount dropped the pages that a read was filling

**Found by** an independent model-run test of the clients. One thread read into its own shared mapping while a server paused for 1.5 s, or the mapping exceeded 512 MiB.
The read and `msync` succeeded, and the file had zeros.

**Cause.** The kernel pins the destination of a direct read before it sends the request, and `invalidate_inode_pages2_range` removes pinned pages too.

**Fix.** The mount [updates pages in place](../pages-updated-in-place.md). It must still drop them while a server is silent, and then repairs the result. If pages were dropped since the thread's previous read,
it looks the destination up in `/proc`, and stores the part that is in a shared mapping through `/proc/PID/mem` before it replies.

For libaio, the destination is in a control block of the running `io_submit`. The entry of an io_uring request is unknown, so the mount answers `EAGAIN` if any entry reads into a mapping and a file that the process
maps has lost pages, and the kernel pins again. Drops of those files wait for the repetition, for at most 250 ms.

Without ptrace access, a read in progress fails with `EIO`. One that arrives later may have pinned its pages before the drop, so the mapped file's next `msync` fails.

**Limit.** A direct read of another file system reaches no mount. It also loses its bytes on NFS, whose `nfs_invalidate_mapping` calls `invalidate_inode_pages2` after every change by another host.

| Option | Why it was not built |
|---|---|
| Have the kernel repeat a `read` | `fuse_dev_do_write` refuses the restart codes, and a request names no address. |
| Fail each read that overlaps a drop | Most of them fill ordinary memory, as those of SQLite do. |
| Delay drops while reads run | The pin precedes the request, and a silent server would keep old pages visible. |
| Find the pinned pages, and keep only those | No interface reports a pin, and none unmaps the pages of other processes without dropping them. A kept page would also show old bytes. |
| Keep a reference to each dropped page, and write back its later changes | Nothing tells the mount when the last pin has ended. |

**Cost.** The first read of each thread after a drop opens two files in `/proc`. Not measured. No signal ends the store.

**Test.** `PausedServerMappingTest.AReadIntoAMappingSurvivesTheLossOfItsPages`. `ReadIntoMappingTest` covers each interface. `UntracedMappingTest.AReadFailsAfterTheLossOfItsPages` covers the error.
`UnprotectedMappingTest.AForeignReadSurvivesTheLossOfItsPage` is an expected failure for the limit.
