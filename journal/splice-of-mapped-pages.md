# `splice` of mapped pages

**Problem.** Kernels without the fix that makes `fuse_splice_read` call `copy_splice_read` for `FOPEN_DIRECT_IO` serve `splice` and `sendfile` from the front inode's page cache.
Mappings use the [backing inode](bugs/mmap-during-write-deadlocks.md), and a store sends no request, so a page must not be cached in both while it can be stored to.
An independent model-run test found that refusing such a read broke `shutil.copyfile` and `socket.sendfile`: they fall back to `read` only if their first call fails, and left 24 of 32 MiB.

| Option | Result |
|---|---|
| Drop the mapped page, as 0.4.0 did | A direct read of another file system that has pinned it loses its bytes. |
| Evict unused pages, and give `EINVAL` for the others | Built and undone: partial copies, and refusals for unmapped pages during an update. |
| Reply, and then drop the front inode's page | A second `splice` that starts after a store can find the page before the drop. |
| Reclaim the page with `MADV_PAGEOUT` | It skips pages that two processes map, and needs ptrace access. |
| **Delay the stores** | Chosen. |

**Decision.** A write-back write-protects its pages, and `fuse_page_mkwrite` waits for its reply. So the mount makes the pages dirty with `MADV_POPULATE_WRITE`, which changes no byte,
and delays the reply to their write-back. Meanwhile it reads the servers, answers the read, waits until the reader has run, and drops the front inode's pages. No mapped page is ever dropped.

- A separate process dirties the pages. The fault and the `munmap` wait for a reply while they hold the mmap lock, which any thread of the mount may need.
- The delay ends after 250 ms, or if the read has to wait for a lower size of the inode. The read is then repeated with twice the time. So a silent server or a cycle of waits cannot block stores.
- The worker skips the pages that `cachestat` shows under write-back, since its fault would wait for a reply that is being delayed. Beside five storing, writing and sending processes, the slowest round took 0.5 s instead of 1.3 to 2.0 s.
- A fault drops the front inode's page first. That drop can block on a page whose read has not arrived yet, and which waits for the fault. So it starts again without the pages of each new read.

**Limit.** A direct read writes to its pinned pages without a fault. If it ends during the delay, a second `splice` can miss its bytes until the drop.

**Cost.** For each read-ahead window with pages that were mapped since the file was opened for reading and writing: one `fork`, one write-back without changes and one fence.
On a busy host, `sendfile` of 32 MiB took 0.8 to 2.4 s with all pages mapped, and 0.2 to 0.3 s with none. Other files and other pages pay nothing.

**Test.** `MappedFileTest.SendfileCopiesAFileWithLoadedAndStoredPages`, `SendfileSeesEachStoreDuringAnotherSendfile` and `UntracedMappingTest.PinnedPagesSurviveEachCallOnTheirFile`.
