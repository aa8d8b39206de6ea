# A checksum error in a failed write gave EIO

**Found by** the simulator, whose checker was then relaxed. A script showed it on real processes.

**Symptom.** One bit flipped in the data of a write that had failed before its parity. Reads of the range gave `EIO`, although the old value was intact.

**Cause.** The home treated the fragment like acknowledged data whose parity is lost.

**Fix.** The home frees an unreadable fragment that is [unconfirmed](failed-write-changes-back.md) if no server has a group with it, none has lost
records, and no disk is absent. It first fences the groups that the writer, a pass or a read may have in flight: such a group would let the old value be freed.

**Faults of the first version.** It ignored the losses that a second restore of etcd brings back, and so freed acknowledged data; an independent
model-run test found that. Random runs found `EIO` when a group arrived during the search, and when the delegate itself had lost records.

**Cost.** The read waits until the writer can be fenced: about 6 s after the write, or the version lifetime if it has pinned the fragment.

**Tests.** `FailedWriteTest.Corrupt*`, `SecondRestoreTest.CorruptDataWhoseParityWasOnAReplacedDiskIsNoFailedWrite`. The random runs no longer accept `EIO` after flipped bits.
