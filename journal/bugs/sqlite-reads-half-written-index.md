# SQLite in WAL mode read half of a transaction of another host

**Found by** a model-run test of a suspicion in the known issues. One process updated 300 rows in each transaction, and two on another mount read eight of them. Without any fault, 699 of 6,388 queries saw rows of two transactions. On one mount, none of 6,243 did.
The first eleven runs showed nothing, probably because the log was reset at 1,000 frames, before its page numbers leave the first page of the index. The bug needed `wal_autocheckpoint=0`, and a long reader or a large transaction should act alike.

**Cause.** The writer stores its entries in the mapped `-shm` file, and then the header. A reader takes no lock that excludes it, and relies on that order. The mount wrote the dirty pages back concurrently, so the header could arrive first.
The reader then cached old pages under the new header.

**Fix.** Before the mount writes back the first 96 bytes of a file whose name ends in `-shm`, it writes all other stores, and waits until the other hosts show them. No store can reach the first page meanwhile, because its write-back is in progress.
The same run then had 0 wrong results in 5,794 queries, and one with a writer on each mount 0 in 6,894.

| Other option | Why it was not built |
|---|---|
| Keep the order of all stores | The kernel reports only that a page is dirty. |
| Write the first page of every file last | It compares all mapped pages each time, and two hosts that share that page would wait for each other. |
| Order only the write-back of an unlock | A reader's unlock on the writer's host, or the kernel, can start one at any time. |
| Delay a lock while another host writes back | The metadata service does not know of write-backs. |

**Cost, counted.** Each write-back of such a file's first page reads its mapped pages once. After a commit, the header takes a second write. A host that stays behind for 10 s is no longer waited for.

**What remains.** Other programs that share a mapping between hosts without a lock get no order.

**Test.** `WalIndexTest`.
