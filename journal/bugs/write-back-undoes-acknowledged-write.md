# Another mount's `msync` undid an acknowledged write to other bytes of its page

**Found by:** an independent model-run test of the mount.

**Symptom:** One mount stored a byte and called `msync` in a loop, while another wrote a counter in the same page. Without parity, 3 of 4 files lost a value within 30 s.

**Cause:** A write that overlaps a replacement (a write-back of whole pages) stored its bytes again, but only once. The first replacement hid the first attempt,
so the comparison of a second one passed, and that hid the second attempt.

**Fix:** The write repeats until no replacement overlaps an attempt. So that it ends, a mount that is notified of another host's write stores only its changes for 2 s.

**Cost:** In those 2 s, [stores of equal bytes](late-write-replaces-mapped-stores.md) can lose to a failed write.
Pages with many small changes are still replaced, so a host that writes them back without pause can delay a slower host's overlapping write until its timeout.

**Still open,** from the code: a server merges a replacement's announcement into that of an append if 15 appends follow it within one attempt. The write then does not repeat a second time.

**Test:** `ReplacementTest.ConsecutiveReplacementsDoNotUndoAWrite`.
