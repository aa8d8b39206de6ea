# Another mount's `msync` undid an acknowledged write to other bytes of its page

**Found by:** an independent model-run test of the mount.

**Symptom:** One mount stored a byte and called `msync` in a loop, while another wrote a counter in the same page. Without parity, 3 of 4 files lost a value within 30 s.

**Cause:** A write that overlaps a replacement (a write-back of whole pages) stored its bytes again, but only once. The first replacement hid the first attempt,
so the comparison of a second one passed, and that hid the second attempt.

**Fix:** The write repeats until no replacement overlaps an attempt.

**Cost:** Pages with many small changes are replaced, so a host that writes them back without pause can delay a slower host's overlapping write until its timeout.

**A second cause:** A server merged a replacement's announcement into that of an append if 15 appends followed, so the write did not repeat a second time.
With the writer's mount paused between round trips, a second independent test lost 118 of 148 writes. Servers now merge only announcements of one kind.

**A third cause:** A write did not repeat the bytes of a later, concurrent write of its own client, even if that one had been killed before it sent them.
Omitting them only while the later write was in progress was not enough, since that write could still fail.

A write now takes its versions only after each earlier, overlapping write of its client has returned, and repeats all of its replaced bytes.
Writes that have their versions already (appends and buffered writes) do not wait.

**Cost of that wait (counted):** Overlapping writes of one client take one write's latency each, where each had added one round trip. Disjoint writes are not affected.

| Other option | Why it was not built |
|---|---|
| Wait for the later write's outcome | That write repeats only after all its homes have answered, so a paused server that the earlier write does not use would block it. |
| Repeat the bytes anyway, and let the later write repeat too | Readers would see two successful writes of one client in reverse order. |
| Repeat with the later write's bytes | A cancelled write's bytes would get a new version, and could replace a write that started after the cancellation. |

**Test:** `ReplacementTest.ConsecutiveReplacementsDoNotUndoAWrite`, `AppendsDoNotHideAReplacement` and `AWriteRepeatsTheBytesOfACancelledLaterWrite`.
`AWriteDoesNotRelyOnALaterWriteThatCanStillFail` kills the client during the later write. `ASlowWriteFinishesDuringContinuousReplacements` expects the timeout.
