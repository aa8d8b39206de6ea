# Read-ahead crashed an event loop that had no cluster view

**Found by** `AppendTest.ALargeAppendFollowsTheDataOfAnotherMountInOrder` without ptrace access: a mount exited with `SIGSEGV` in 43 of 216 runs on a saturated host. No release has the bug.

**Cause.** Read-ahead starts only for a file with a known size, and relied on the size query having loaded the engine's view. Since the event loops share their size queries, a loop can know a size without ever having called a server.

**Fix.** An engine without a view does not read ahead. The caller's own read loads the view.

**Test.** `NewMountTest.ConcurrentFirstReadsSucceed`.
