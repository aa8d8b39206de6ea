# The size included a buffered write that another mount had truncated

**Found by:** an independent model-run test of the mount.

**Symptom:** One mount buffered a write that ended at 1000, and another's `ftruncate` to 10 returned. For up to 100 ms, `fstat` and `SEEK_END` on the first gave 1000,
in 40 of 40 runs without a fault. A write at that offset left 990 zeros in the file.

**Cause:** A size query returned the larger of the servers' size and the end of the buffered writes, whatever their order with truncates.

**Fix:** Each batch records the truncate revision that the mount knew before its writes took their versions. If the buffered end exceeds the servers' size and a later
revision is known by the end of the query, the mount drains the buffer and queries again. This also covers the kernel's copy of the size, and locks relative to the end.
A batch does not wait for watchers, so a drain within the truncate's notice does not wait for that truncate.

The other users of the buffered end were right. A read checks its versions, or drains if it ends early. Appends, `SEEK_DATA`, `SEEK_HOLE` and page reads drain first.
A listing's prefetched size is not used while a write is buffered.

**Cost:** One drain and one more query after a truncate, also if it preceded the write and the mount had not seen it yet. Other queries send no additional request.

**Rejected:** The exclusion check of reads would add a request to each size query, and a drain whenever two mounts write to one file.

**Test:** `WriteBehindOrderTest.EachCallSeesAnotherMountsTruncateOfABufferedWrite` and `WriteBehindOrderTest.TheSizeIncludesOnlyTheBufferedWritesAfterATruncate`.
