# A page under write-back stayed stale after another host's write

**Found by** an independent model-run test of the mount. On each of two mounts, one process stores to its own bytes of the same 16 pages
and calls `msync`. Another increments a counter in the last page, under a mutex and with `msync`. In 10 s, 13 of 129 and 17 of 149
increments were lost.

**Cause.** A write-back waited until the other host had answered its notice, and the kernel drops a page only after its write-back.
To break [that cycle](shared-page-ends-watch.md), a mount answered before it had dropped such pages.

**Fix.** A mount answers only after the drop. A server acknowledges at the commit, and the engine waits for the watchers in a last, separate step (`NoticeWaiter`).
A write-back leaves that step out while its mount has a notice to answer. `fsync`, `msync`, `close` and an unlock then wait for it, when no page depends on them.

A transfer that waited for a paused server had the same effect, since the writer gave up after 1 s. A mount now extends that timeout during a write-back,
and drops the pages around a transfer separately.

| Rejected option | Result |
|---|---|
| One invalidation thread for each page | With the counter polled between increments, it lost 3 of 503, and 31 of 4,258 with a single page. |
| Answer after the drop, and change nothing else | No loss, but the cycle returns: two of four runs made only 9 and 10 increments in 10 s. |

**Cost.** A write to a page that another host is writing back waits for all servers of that write-back, and so do the file's other writes through that server or event loop.
`munmap` sends no request after its write-back, so during such contention it can return just before other hosts' mappings show its stores.

**Test.** `MappedFileTest.NoIncrementIsLostWhileBothMountsWriteBackItsPage`, `PausedServerMappingTest.AWriteWaitsForAStalledWriteBackOfItsPage` and `AStalledPageReadKeepsNoLaterPageCached`.
