# A slow server gave up its shard once it was idle

**Found by** a model's run of the main job at full size, with one disk at a tenth of its rate.

**Symptom.** Handoff hid the disk during the checkpoint. Seconds after its end, the server logged `it stalls too often`, and the data was unprotected.

**Cause.** The disk stayed saturated, with the buffered data of flows that had been bypassed, and with background work. Its long flushes counted as stalls, because the idle peers no longer had a queue to compare them with.

**Fix.** A disk's stall counts only if a client has waited for it. The backlog was no measure of that: it includes the data of ended flows, which took this disk over 15 s, and the server still gave up in every run.

**Cost.** A disk that stalls is found only once clients use it.

**Test.** `StallTest.DiskThatStallsOnlyUnderBackgroundWorkKeepsItsShard`
