# A handled SIGTERM replaced a Fortran job's checkpoint with an empty file

**Found by** a model-run test of the clients. With write-behind, SIGTERM reached a gfortran program whose `CLOSE` waited for a failover. `iostat` was 0, the program renamed the file, and both checkpoints were gone.
Without any fault, the same signal dropped 96 MiB that were moving at the link's full rate.

**Cause.** A handled signal ended the `close`, which then had to discard the writes (I6). The manual relied on the error of `close`, which gfortran ignores.
Nothing kept a file with a failed buffered write from replacing another. A killed process also took the writes of living ones with it, if they shared a batch.

**Fix.**

- Only a killed process leaves `close` early, if the file's buffered writes are stalled and its batches have no write of a process that is not killed.
- After any failed batch, the mount gives the file the attribute `user.stripeflow.failed_write`. `close` and `fsync` wait for that. The metadata service refuses a rename or link of such a file, and a truncate to 0 bytes removes the attribute.
- A rename or link waits for the same mount's buffered writes to its source.

A second model-run test found that a mount that had been cut off stored the attribute on the restarted job's correct file. The mount now leaves a file alone whose last truncate emptied it over 0.5 s after the failed write.
Comparing only the truncate's revision would be wrong: a write does not learn of an earlier `O_TRUNC` by another rank.

**Other options,** neither of them built. A flag in the mount's memory misses the usual case, in which rank 0 renames on another host, and ends with the eviction of the file's node.
A mark at each open that the close removes would also cover a mount that dies. It costs two commits for each file and host, and would stay after every crash.

**Cost.** A failing `close` waits for one commit, or for a second timeout if no metadata can change. While a mount has buffered writes, a rename that replaces a file needs one more lookup.
A program that writes the file again without truncating it cannot rename it until someone removes the attribute. The attribute is an ordinary one, so no format changes, but a metadata service of release 0.5.0 ignores it.

**What remains.** A mount that dies and a rename of the directory have [an entry of their own](killed-mount-loses-checkpoint.md). An unlink of the old checkpoint is not refused.
A process outside the mount's PID namespace shows no signals, so even SIGKILL leaves its `close` waiting until the writes end. Dropping them for every signal was the bug.

**Test.** `FailedBufferedWriteTest` and `StalledBufferTest`.
