# `sendfile` missed a store during another `sendfile`

**Found by** an independent model-run test of [backing files](mmap-during-write-deadlocks.md), which had introduced it: 5 of 884 rounds.

**Cause.** A page fault and a `sendfile` each wait until the other inode has dropped the page. If both did, the fault went ahead, and its page could stay mapped beside the other.

**Fix.** Such a fault starts a discard of its own page, for which the `sendfile` waits too. It goes ahead only after a delay that doubles each time, so faults cannot starve the other read.

**Cost.** From 1 to 100 ms for each such collision.

**Test.** `MappedFileTest.SendfileSeesEachStoreDuringAnotherSendfile`.
