# `link` of an existing file gave `ENOENT`

**Found by:** an independent model-run test of the clients.

**Symptom:** One thread linked an open file and removed that name again, while another opened it. 18 of 500 links failed.

**Cause:** After an `unlink`, the kernel decrements its link count, also if a concurrent reply has already lowered it. `vfs_link` refuses a count of 0.
The next lookup did not correct it, since the mount makes the kernel discard replies for an open file.

**Fix:** Once the mount has removed one of several names of a file, it refreshes the inode before each such lookup reply.

**Still open** for a `link` whose lookup precedes the end of another thread's `unlink` of that file. The mount would have to discard all replies for the file until the kernel has processed the removal.

**Cost:** Those lookups make a few more local requests. Not measured.

**Test:** `LinkTest.AnOpenFileCanBeLinkedAfterTheRemovalOfAnotherName`. `AFileCanBeLinkedDuringTheRemovalOfAnotherName` expects the failure.
