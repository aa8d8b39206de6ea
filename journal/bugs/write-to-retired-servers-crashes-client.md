# A write to a file on drained servers crashed the client

**Found by** an independent model-run test of [an earlier fix](restored-file-on-retired-servers-is-empty.md).

**Symptom.** A file was deleted or copied, its servers were drained, and etcd was restored. A write then killed the mount with SIGFPE, or waited for its timeout
if one server remained. In the simulator, a handle from before the deletion waited like that without a restore.

**Cause.** The write path did not check that two servers remained. With no domain for the parity, it divided by a group size of 0.

**Fix.** Each slice of a write, and its wait for a delegate, gives `ESTALE` for such a layout, with or without a restore. A group also has at least one member.
A second such test aborted the mount with `fallocate`, which found no server for its size mark. The choice of a fallback server now makes the same check.

**Cost.** Each slice looks up two or more servers in the cached view.

**Test.** `RestoreTest.ADeletedFileStaysDeletedWhenItsServersAreRetired` shows the wait. Only the finder's script showed the crash.
