# A checksum error that no scrub had found stalled a drain or a rebuild

**Found by** a model's review of [the scrub before a drain](drain-with-latent-corruption.md).

**Symptom.** The shard stayed `failed-over`, and only a server's log named the file, by its id.

**Cause.** The withdrawn disk and the corrupt record are two losses in one group.

**Fix.** A home reports a fragment whose recovery keeps failing beside an absent disk. A drain then takes its disk back,
scrubs and starts again. `doctor` names the file.

The rebuild of a dead server continues without a fragment whose recovery has failed for a minute, if a surviving disk has its group.
Passes keep that group and all its members, so a disk that returns later still restores the bytes. The acting owner repeats the passes
over such files at doubling intervals, since read errors may end.

**Still open.** If the corrupt fragment's only parity is on the dead disk, the rebuild waits for an operator. Only that disk knows the
other members of the group. Once the shard counted as rebuilt, overwrites would free them, which would turn an outage into a loss.

**Cost.** Each new attempt of a drain repeats the scrub and the move. After a rebuild, reads of such bytes give `EIO` and no longer wait.

**Tests.** `LatentCorruptionTest.*`, the expected failure `KnownFailoverIssueTest.RebuildEndsDespiteCorruptDataWhoseParityIsOnTheDeadServer`, and
`DamageTest.ADrainRepairsAChecksumErrorThatItsScrubHasMissed`
