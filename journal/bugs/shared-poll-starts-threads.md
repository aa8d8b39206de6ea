# With async I/O, concurrent small writes ran at half their rate

**Found by** the comparison with 0.5.0 on [one host](../machines-after-0.5.0.md#one-host).

**Wrong guess.** We blamed the wait for the order of a thread's writes. On Linux 6.18, a build without that wait was no faster (17 to 32% of the disks' rate, against 29 to 35%).

**Cause.** Since fbf296ca, all waiting requests poll for signals at the same times, every 50 ms. A request that had just arrived was polled too, while earlier only one that had waited for 50 ms was.
With async I/O, a poll starts a thread that checks whether the caller's process is ending. So 128 writers made the mount start up to 2,560 threads a second. They ended too soon to show in the CPU time of its threads.

**Fix.** A request's first poll is the first shared one after a whole interval. A signal can thus take 100 ms instead of 50 to end a new call.

**Result.** 128 processes that write 128 KiB to 16 capped disks, with `--async-io` on Linux 7.3, at high priority on a loaded host: 33 and 30% before, 60 and 61% after, and 61 and 62% with 0.5.0.

**Test.** `PollTimeTest`.
