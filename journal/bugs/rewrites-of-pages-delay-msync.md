# `msync` took a commit or a timeout for each dirty range

**Found by:** an independent model-run test of the mount. It was a regression of [writing pages whole](late-write-replaces-mapped-stores.md).

| `msync` of separate pages with one changed byte | Before the regression | With it | Fixed |
|---|---|---|---|
| 500 pages | 0.07 to 0.10 s | 6.4 to 6.5 s | 0.25 to 0.42 s |
| 8 pages, with the append lock at a paused mount | 1.0 s | 11.5 s | 1.0 s |
| 8 pages, with the metadata service paused for 25 s | 0.5 s | 25.6 s | 0.5 to 0.8 s |

**Cause:** The rewrites of a file run one at a time, and each started its timeout of 2 s only at the head of the queue.

**Fix:** A timeout ends the file's queued rewrites too, and allows none for 2 s. At most 16 ranges under 256 KiB queue.
In the last two rows another mount has just written, so no rewrite starts. Otherwise they take up to 2 s more.
Concurrent rewrites under one append lock were not built.

**Cost:** The other ranges store only their changes, as before the regression, so their equal bytes can lose to a failed write.

**Test:** `MappedFileTest.AWriteBackOfSeparateRangesEndsDuringAMetadataOutage`. The bound on small ranges affects only speed, and has no test.
