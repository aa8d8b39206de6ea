# Replies with another size truncated mapped pages

**Found by** an independent model-run test of the mount. During `chmod` or `utimensat`, write-back replaced another mount's records with zeros (12 of 17 rounds).
During a lookup, 256 KiB of stores vanished although `msync` succeeded (20 of 30). After `link`, mappings and copies ended at an old size (18 of 20).

**Cause.** If an attribute reply has another size than the inode, its thread later calls `truncate_pagecache` at that size. That drops dirty pages and zeroes the
tail of the last one. The mount let any reply change the size, also to an outdated one, and guessed from `/proc` when its thread had finished.

**Fix.** While a file is open, only the mount changes that size, one update at a time:

| Change | How |
|---|---|
| Growth, also by a write or truncate | `FUSE_NOTIFY_STORE` before the reply. It truncates nothing. |
| Shrinking, and the end of the inflation | A `statx` of the mount, or a truncate's reply followed by a barrier. The next growth waits for it, at most 1 s. |
| Any other reply | It has the inode's size, or the kernel is made to discard it. |

A page never has bytes past the inode's size. Since the mount now knows that size, a small set of recent sizes replaces the append filter.

Removing the inflation fixes these too, but the kernel then runs extending writes one at a time, so a paused server stops all ranks of a host.

**Cost.** An extending write to an inode that is not inflated, and an `open` with `O_APPEND`, each make one more call on a worker thread. Not measured.

**Tests.** `MappedFileTest.StoresAtTheEndOfAGrowingFileSurviveOtherCalls` and `StoresSurviveTheEndOfTheInflationDuringLookups`; `MappingTest.TheEndOfAGrowingFileCanBeMappedAndLinked`.
