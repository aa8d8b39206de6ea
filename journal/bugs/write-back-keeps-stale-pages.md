# Open: a page under write-back stays stale after another host's write

**Found by** an independent model-run test of the mount. On each of two mounts, one process stores to its own bytes of the same 16 pages
and calls `msync`. Another increments a counter in the last page, under a mutex and with `msync`. In 10 s, 13 of 129 and 17 of 149
increments were lost. With the other stores in separate pages, none of 1,825 was.

**Cause.** A write-back waits until the other host has answered its notice, and the kernel drops a page only after its write-back.
To break [that cycle](shared-page-ends-watch.md), `KernelPages::DiscardOutdated` answers before it has dropped such pages.
A load can precede the invalidation. Also, `invalidate_inode_pages2_range` unmaps its range once and then locks one page at a time,
so a fault maps any page again that is not locked yet.

| Option | Result |
|---|---|
| One invalidation thread for each page | Tried. That test lost none of 433 increments, but the race remains. With the counter polled between increments, it lost 3 of 503, and 31 of 4,258 with a single page. |
| Answer after the drop | Tried. No loss, but the cycle returns: two of four runs made only 9 and 10 increments in 10 s. |
| Complete the kernel's write-back when a notice arrives | Not built. `munmap` would return before its stores are durable, and page reads would have to merge the pending changes. |
| Servers acknowledge the commit and the watchers' answers separately | Not built, and the most promising. The first completes the write-back, and `fsync` waits for the second while no page is under write-back. Each notice can then be answered after its drop. It changes the wire format, the server and the engine. |

**Test.** None yet.
