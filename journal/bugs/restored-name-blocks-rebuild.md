# After a restore, a deleted file on a removed server blocked every rebuild

**Found by** the model that rewrote the restore, in a simulation. The rebuild of an absent server had not ended after 300 s.

**Cause.** The backup listed the file, and the acting owner waited for a server of its layout that had been removed since.

**Fix.** Background work skips a file whose layout has a server that is not in the view.

**Test.** `RestoreTest.ADeletedFileOnARemovedServerBlocksNoRebuild`.
