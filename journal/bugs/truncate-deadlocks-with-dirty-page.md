# `ftruncate` deadlocked with a dirty mapped page

**Found by** an independent model-run test of the mount. A loop of a store and a growing `ftruncate` hung after 5 to 7 calls.

**Cause.** The kernel suspends write-back during a truncate. A size update of the mount waited for the last page's write-back,
and the truncate's reply waited for that update.

**Fix.** Pages are dropped outside of size updates, and never for a truncate's reply. An update counts as ended once the inode has its size,
even if its thread still waits for a page.

**Test.** `MappedFileTest.AFileWithADirtyLastPageGrowsDuringSizeQueries`.
