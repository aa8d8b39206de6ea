# An asynchronous append after a truncate landed at the old end

**Found by** an independent model-run test of the mount. The file had 100,011 bytes instead of 11 (20 of 20).

**Cause.** Only readers followed other hosts' size changes at once. The mount cannot read the flags of an io_uring call, and accepted its offset in any hole.

**Fix.** Every open inode that is not inflated follows before the other host's call returns.

**Cost.** Each append to a shared log makes each other host that has it open query the size. Not measured.

**Test.** `AppendTest.AnAppendFollowsTheTruncatesOfAnotherMount`.
