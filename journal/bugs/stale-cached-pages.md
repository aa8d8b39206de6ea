# Cached pages had old bytes, which also lost stores

**Found by** an independent model-run test of the mount. Mappings, `splice` and `sendfile` returned old bytes after another host's write (10 of 10).
A store of the old value was never written, although `msync` succeeded (29 of 30).

**Cause.** The mount learned of writes only from its poll, up to 200 ms later.

**Fix.** A mount with cached pages watches them. Servers send it the range of each write or truncate, and acknowledge that call once the pages are dropped.

**Cost.** Such a write takes one more round trip. A host that does not answer delays it by 1 s, once.

**Test.** `MappedFileTest.AStoreOfTheValueBeforeAnotherMountsWriteIsKept`, `SizeWatchTest.EachOverwriteWaitsForAPageWatcherUntilItIsSilent`.
