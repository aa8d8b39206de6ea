# `sendfile` stalled and gave `EIO` beside `fallocate`

**Found by:** an independent model-run test of the clients.

**Symptom:** One thread called `posix_fallocate` while another sent the file's last page. Both stalled for 2 to 4 s, and 4 of 65 reads failed.

**Cause:** The reply to `fallocate` waited to drop that page, which the read had locked. The read waited for a lower size of the inode, which the kernel does not store during `fallocate`.

**Fix:** `fallocate` drops no page of its own, since it changes no byte.
A second such test showed the same cycle for an extension, through the page fault of a mapping. A fault now [never waits for `sendfile`](sendfile-misses-store.md).
The in-place update of an extended page brought it back, since it dropped the front inode's page too. It now changes only the backing inode.

**Cost:** None.

**Test:** `SizeTest.SendfileOfTheLastPageSucceedsDuringFallocate`.
