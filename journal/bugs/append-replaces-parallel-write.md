# An append replaced a write of a client with several writers

**Found by:** an independent model-run attempt to break the mount's fixes.

**Symptom:** With three extending threads and one that rewrote a header, appends replaced 339 of 7,074
acknowledged blocks.

**Cause:** A write that [repeats appended bytes](append-replaces-write.md) must leave out those that its
client has written again. The first fix kept only the span of all later writes, which covered everything.

**Fix:** Each write records its extents in the earlier writes that it overlaps, which an index by offset
finds.

**Test:** `WriteOrderTest.AWriteRepeatsExactlyTheAppendedBytesThatNoLaterWriteHasReplaced`.
