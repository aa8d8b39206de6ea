# `msync` took a commit or a timeout for each dirty range

**Found by:** an independent model-run test of the mount. It was a regression of [writing pages whole](late-write-replaces-mapped-stores.md).

| `msync` of separate pages with one changed byte | Before the regression | With it | With a bounded queue |
|---|---|---|---|
| 500 pages | 0.07 to 0.10 s | 6.4 to 6.5 s | 0.25 to 0.42 s |
| 8 pages, with the append lock at a paused mount | 1.0 s | 11.5 s | 1.0 s |
| 8 pages, with the metadata service paused for 25 s | 0.5 s | 25.6 s | 0.5 to 0.8 s |

**Cause:** The rewrites of a file run one at a time, and each started its timeout of 2 s only at the head of the queue.

**Fix:** A queue of at most 16 small ranges gave the last column. Those rewrites were then removed for their other regressions.

**Test:** `MappedFileTest.AWriteBackOfSeparateRangesEndsDuringAMetadataOutage`.
