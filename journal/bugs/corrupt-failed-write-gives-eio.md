# A checksum error in a failed write gives EIO (open)

**Found by** the simulator, whose checker was then relaxed. A script showed it on real processes.

**Symptom.** One bit flipped in the data of a write that had failed before its parity. Reads of the range gave `EIO`, although the old value was intact.

**Cause.** The home treated the fragment like acknowledged data whose parity is lost.

**Narrowed.** Such data now [gets parity](failed-write-changes-back.md) when it is read, or after 30 s.

**A fix that was undone.** The home freed an unreadable, unconfirmed fragment if no server had a group with it or had lost records. The script and
7,000 random runs passed. But an independent model-run test found two ways in which a group vanishes without a trace, a second restore of etcd and
[a rebuild](rebuild-forgets-a-known-loss.md), and acknowledged bytes then became zeros for good. Both were closed, but a third remains by reasoning: a
holder that is rolled back by less than a heartbeat. A missing confirmation does not prove that a write failed. Only a durable commit record at each home
before the acknowledgement would, at the cost of another flush on every server of a write.

**Test.** `tests/known_issues/corrupt_failed_write_gives_eio.py`, an expected failure.
