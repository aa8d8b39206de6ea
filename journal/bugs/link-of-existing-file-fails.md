# `link` of an existing file gave `ENOENT`

**Found by:** an independent model-run test of the clients.

**Symptom:** One thread linked an open file and removed that name again, while another opened it. 18 of 500 links failed.

**Cause:** After an `unlink`, the kernel decrements its link count, also if a concurrent reply has already lowered it. `vfs_link` refuses a count of 0.
The next lookup did not correct it, since the mount makes the kernel discard replies for an open file.

**Fix:** Once the mount has removed one of several names of a file, it refreshes the inode before each such lookup reply.

That left a `link` whose lookup precedes the end of another thread's `unlink`. So from the start of a removal until the kernel has processed its reply,
lookup replies for that file have one more link, and the kernel discards `getattr` replies, whose callers still get the true count.
For a thread in another PID namespace, the mount cannot see that end, and allows 2 s.

**Cost:** Those lookups make a few more local requests, and the removal of one of several names reads `/proc` after its reply. Not measured.

**Test:** `LinkTest.AnOpenFileCanBeLinkedAfterTheRemovalOfAnotherName` and `AFileCanBeLinkedDuringTheRemovalOfAnotherName`.
