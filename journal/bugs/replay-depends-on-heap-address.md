# A simulation's replay depended on a heap address

**Found by** `ReplayTest.SeedDeterminesTheWholeRun`, with 3 of 6 heap layouts of one build.

**Symptom.** Two runs of one seed diverged.

**Cause.** The store copies data that is not block-aligned, and released its owner at once. Data that was aligned by
chance kept its owner until the write.

**Fix.** The copy keeps the owner too.

**Cost.** Such data is in memory twice until it is written.

**Test.** `StoreTest.AnAppendHoldsItsOwnerUntilTheWriteWhateverItsAddress`
