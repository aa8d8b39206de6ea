# The list of growing truncates has no bound (open)

**Found by** reading the code.

**Symptom.** Each truncate to a larger size than the previous one adds an entry to the state of the file, which every read and size mark of it processes. A truncate to a smaller size removes the entries above it.

**Cause.** An entry hides older fragments past its size. Those can still appear: from a delayed write, an absent disk, or a disk that is rolled back to any earlier time.

**Options.** None was built. Dropping an entry once its data is freed lets a rolled-back disk show truncated bytes again. Dropping the entries that never hid data needs proof that no write with an older version is outstanding, also across restarts, and does not bound a loop that appends and cuts.

A limit with an error was not built either. The request for a truncate's version lacks the size, so a server cannot tell a growing truncate from the shrinking one that would empty the list.

**Measured.** On 8 servers of one overloaded host, after 10,000 growing truncates, a truncate took 72 ms and a read of 1 MiB 36 ms. With 400 concurrent reads, a server used 225 MiB.
A failover, a repair and a shrinking truncate succeeded, and all bytes were right. Each read in progress holds a copy of the list, so much longer lists, or many more servers, can exhaust a server's memory. That was not reached.

**Test.** `KnownFailoverIssueTest.ListOfGrowingTruncatesIsBounded`, an expected failure.
