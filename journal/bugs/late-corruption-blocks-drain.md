# A checksum error that no scrub had found stalled a drain or a rebuild

**Found by** a model's review of [the scrub before a drain](drain-with-latent-corruption.md).

**Symptom.** The shard stayed `failed-over`, and only a server's log named the file, by its id.

**Cause.** The withdrawn disk and the corrupt record are two losses in one group.

**Fix.** A home reports a fragment whose recovery keeps failing beside an absent disk. A drain then takes its disk back,
scrubs and starts again. `doctor` names the file.

**Still open.** The rebuild of a dead server waits for an operator. Its disk may have the only copy of the data, or the
only parity. Once the shard counted as rebuilt, passes would free the other members of that parity, and a corrupt
fragment without a visible group would be dropped as a failed write. That would turn an outage into a loss.

**Cost.** Each new attempt repeats the scrub and the move.

**Test.** `DamageTest.ADrainRepairsAChecksumErrorThatItsScrubHasMissed`
