# A buffered write replaced later appends and writes

**Found by** an independent model-run test of the mount. Another mount's append was lost in 20 of 20 files. After another mount had written back many small
stores to the page, later writes were lost too, even those of the same thread. That last case came with the [early versions](write-behind-reorders-writes.md).

**Cause.** The append or write-back did not see the buffered write. That write then found its announcement, and wrote its bytes again with a new version.

**Fix.** A buffered write is never written again. Its home remembers it for 5 s, during which an append waits until the size has reached its end, and
a write-back writes only its changes. A batch that was delayed for longer, or whose home has restarted, fails if it finds such an announcement.

**Cost.** An append waits for as long as another mount's buffered writes extend the file, and for 5 s if that mount has died.

**Test.** `WriteBehindOrderTest.AnotherMountsAppendFollowsABufferedWrite` and `ABufferedWriteThatAnAppendHasOvertakenFails`,
`MappedFileTest.AWriteBackOfManyStoresKeepsTheOrderOfBufferedWrites`.
