# A checksum error that no scrub had found stalled a drain or a rebuild

**Found by** a model's review of [the scrub before a drain](drain-with-latent-corruption.md).

**Symptom.** The shard stayed `failed-over`, and only a server's log named the file, by its id.

**Cause.** The withdrawn disk and the corrupt record are two losses in one group.

**Fix.** A home reports a fragment whose recovery keeps failing beside an absent disk. A drain then takes its disk back,
scrubs and starts again. `doctor` names the file.

The rebuild of a dead server continues without a fragment whose recovery has failed for a minute. The acting owner repeats the passes
over such files at doubling intervals, since read errors may end. A disk that returns later must still restore the bytes:

| The fragment's group is on | What keeps its other members |
|---|---|
| A survivor | Passes keep the group of a lost fragment with all its members. |
| The dead disk | Only that disk knows them. The fragment gets a placeholder. While a file has one beside a rebuilt shard, neither a pass nor a truncate frees a fragment from before the absence. |

The second case first waited for an operator. That left the rest of the file unprotected, and kept every other server from failing over.
An independent model-run test then showed that the first case becomes the second when the holder is rebuilt too, which had lost the bytes for good.

**Cost.** Each new attempt of a drain repeats the scrub and the move. After a rebuild, reads of such bytes give `EIO` and no longer wait.
Until the lost range is overwritten, such a file can keep one more copy of its data, and another after each restart of a home.
If the placeholder's disk is lost too, the members are not kept until its repair has ended.

**Tests.** `LatentCorruptionTest.*` and `DamageTest.ADrainRepairsAChecksumErrorThatItsScrubHasMissed`
