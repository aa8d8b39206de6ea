# `sendfile` missed a store during another `sendfile`

**Found by** an independent model-run test of [backing files](mmap-during-write-deadlocks.md), which had introduced it: 5 of 884 rounds.

**Cause.** A page fault and a `sendfile` each wait until the other inode has dropped the page. If both did, the fault went ahead, and its page could stay mapped beside the other.

**Fix.** `sendfile` no longer drops mapped pages, since [a read may have pinned them](../pages-updated-in-place.md). It [delays the stores](../splice-of-mapped-pages.md) instead, and a fault never waits for its read.

**Test.** `MappedFileTest.SendfileSeesEachStoreDuringAnotherSendfile`.
