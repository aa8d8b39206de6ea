# A checksum error in a failed write gave EIO

**Found by** the simulator, whose checker was then relaxed. A script showed it on real processes.

**Symptom.** One bit flipped in the data of a write that had failed before its parity. Reads of the range gave `EIO`, although the old value was intact.

**Cause.** The home treated the fragment like acknowledged data whose parity is lost.

**Fix.** The home frees an unreadable, unconfirmed fragment if it has never been in a group. Each possible holder proves that by itself: it has no such
group, refuses those in flight, and its process is older than the fragment's version. That relies neither on etcd nor on the detection of older disks.

**A fix that was undone.** The first attempt only required that no server was known to have lost records. An independent model-run test found two ways in which a group
vanished without a trace, a second restore of etcd and [a rebuild](rebuild-forgets-a-known-loss.md), and acknowledged bytes became zeros. Each such way needs a new process.

**Limit.** If a possible holder has restarted or been absent between the write and the discovery of the error, the bytes still give `EIO`, which the checker allows. All disks then
have the same contents as after an acknowledged write whose holder was rolled back unnoticed. Only a commit record at each home before the
acknowledgement would tell them apart, at the cost of another flush on every server of every write. The new bytes are destroyed and the old ones may be
outdated, so an error is the only answer that is never wrong. Repeating the write ends it.

**Cost.** After a restart, a server makes one small call to each other server. The first read of such bytes waits until the write is about 6 s old.

**Tests.** `FailedWriteTest.CorruptBytes*`.
