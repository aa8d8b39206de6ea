# An `O_PATH` descriptor gave `ESTALE` after its mount had unlinked the file

**Found by** a model-run comparison with ext4. **Open before Linux 6.18.**

**Cause.** The kernel sends no request for such an `open`, so the mount deleted the file at once.

**Fix.** The only sign of a reference is that the kernel keeps the inode, and unused dentries have that effect too. `FUSE_NOTIFY_PRUNE` drops those. Whether the inode remained after the unlink of a closed file:

| File | Before the notification | After it |
|---|---|---|
| Only written, or also watched with inotify | No | No |
| Used with `SEEK_END`, which gives it a dentry in the hidden directory | Yes | No |
| Renamed by another host, with or without a watch | Yes | No |
| With an `O_PATH` descriptor | Yes | Yes |
| With a watch, and removed by the ioctl of `stripeflow rm -r` | | Yes |

So the release of an orphan now waits until the inode is gone, and an open meanwhile takes the orphan back. The last row is released at once, like a file that another host removes.

**Cost, counted.** One to three notifications for each deleted file, and three more every 250 ms while a descriptor remains. A quota's exact count on that mount can wait for the first second of that.

**Second fix.** While the kernel's link count is not 0, an inotify watch keeps the inode, and so the file. A model-run test of the first fix showed that for 20 of 20 files that were truncated after their unlink.
The mount had answered its own barrier with a record from before the unlink. Its replies to itself now have no link either.

**Test.** `OrphanTest.LivesUntilTheCloseOfADescriptorWithoutAHandle` and `IsDeletedDespiteAnInotifyWatch*`. `tests/known_issues/path_descriptor_of_unlinked_file_is_stale.py` expects the failure for `stripeflow rm -r`, and on older kernels for `unlink`.
