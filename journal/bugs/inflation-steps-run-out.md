# A libaio overwrite got `ESTALE` from a file's 256th truncate on

**Found by** a model-run test of the clients: one thread rewrote a file with `O_TRUNC`, and 5 to 36 of 600 headers failed.

**Cause.** The mount can only raise an inflated inode, so each truncate to a smaller size took one of 256 steps. After the last, the inode had its real size until the periodic check inflated it again.
A write at offset 0 then looked like an append, and its range had data.

**Fix.** Once half of the steps are used, a truncate's reply returns to the first one. That reply holds the inode's lock, and the kernel accepts any size in it.

**What remains.** Other hosts' truncates use steps too, and send no such reply.

**Test.** `AsyncIoTest.AnOverwriteAndAnAppendWorkAfterAnyNumberOfTruncates`.
