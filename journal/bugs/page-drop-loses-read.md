# The mount dropped the pages that a read was filling

**Found by** an independent model-run test of the clients. One thread read into its own shared mapping while a server paused for 1.5 s, or the mapping exceeded 512 MiB.
The read and `msync` succeeded, and the file had zeros.

**Cause.** The kernel pins the destination of a direct read before it sends the request, and `invalidate_inode_pages2_range` removes pinned pages too.

**Fix.** The mount cannot know of a pin in time, so it repairs the result. If pages were dropped or written back since the thread's previous read,
it looks the destination up in `/proc`, and stores the part that is in a shared mapping through `/proc/PID/mem` before it replies.

**Still open** where that cannot work: libaio, io_uring, a mount without ptrace access, and direct reads of another mount or file system.

**Cost.** While a host's writable mappings are being written back or dropped, each of its reads opens two files in `/proc`. Not measured. No signal ends the store.

**Test.** `PausedServerMappingTest.AReadIntoAMappingSurvivesTheLossOfItsPages`. `ALibaioReadIntoAMappingSurvivesTheLossOfItsPages` expects the failure.
