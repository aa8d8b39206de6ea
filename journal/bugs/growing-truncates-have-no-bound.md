# The list of growing truncates has no bound (open)

**Found by** reading the code.

**Symptom.** Each truncate to a larger size than the previous one adds an entry to the state of the file, which every read and size mark of it processes. A truncate to a smaller size removes the entries above it.

**Cause.** An entry hides older fragments past its size. Those can still appear: from a delayed write, an absent disk, or a disk that is rolled back to any earlier time.

**Options.** None was built. Dropping an entry once its data is freed lets a rolled-back disk show truncated bytes again. Dropping the entries that never hid data needs proof that no write with an older version is outstanding, also across restarts, and does not bound a loop that appends and cuts.

**Test.** `KnownFailoverIssueTest.ListOfGrowingTruncatesIsBounded`, an expected failure.
