# A page from a late server was not watched

**Found by** an independent model-run test of the clients. After a server had paused for some tens of milliseconds, 19 or 20 of 20 loads missed another host's write.

**Cause.** Watches went only to responsive servers, but the read still went to the late one. A server also ignored the watch of a closed connection, although its mount still had the pages.

**Fix.** The first page read sends a watch to every server, and each later one renews those of its homes. A page watcher with a closed connection counts as silent.

**Cost.** A write within 2 s of the end of such a connection waits 1 s, once.

**Test.** `MappedFileTest.APageFromALateServerIsWatched`, `SizeWatchTest.APageWatcherWithAClosedConnectionCountsAsSilent`.
