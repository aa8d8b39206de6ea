# Another mount's `msync` undid an acknowledged write to other bytes of its page

**Found by:** an independent model-run test of the mount.

**Symptom:** One mount stored a byte and called `msync` in a loop, while another wrote a counter in the same page. Without parity, 3 of 4 files lost a value within 30 s.

**Cause:** A write that overlaps a replacement (a write-back of whole pages) stored its bytes again, but only once. The first replacement hid the first attempt,
so the comparison of a second one passed, and that hid the second attempt.

**Fix:** The write repeats until no replacement overlaps an attempt.

**Cost:** Pages with many small changes are replaced, so a host that writes them back without pause can delay a slower host's overlapping write until its timeout.

**A second cause:** A server merged a replacement's announcement into that of an append if 15 appends followed, so the write did not repeat a second time.
With the writer's mount paused between round trips, a second independent test lost 118 of 148 writes. Servers now merge only announcements of one kind.

**Still open:** A write does not repeat the bytes of a later, concurrent write of its own client, even if that one is killed before it sends them.
It would have to wait for that write's outcome, which was not built.

**Test:** `ReplacementTest.ConsecutiveReplacementsDoNotUndoAWrite` and `AppendsDoNotHideAReplacement`. `AWriteRepeatsTheBytesOfACancelledLaterWrite` expects the failure.
