# Data under 8-byte strided writes was not freed

**Found by** an independent model-run test of the store.

**Symptom.** Two extent-list writes of interleaved 8-byte values overwrote a file wholly, and its old data stayed on the disk.

**Cause.** A pass frees a fragment only after it has seen everything that hides it, in one message. Beyond 4,096 extents, the fragment
counted as live.

**Fix.** The window lists up to 8,192 hiding extents for a prefix of the fragment, and counts only the remainder as live. The pass trims the
prefix, and the home examines each trimmed copy again. At first, a prefix below the 8% that justify a trim stayed, as with 8-byte values in 1 MiB chunks.
The window now marks such a fragment with `needs_trim`, and the pass trims it whatever that saves.

**Cost.** One examination of the index for each region with trimmed copies. The rest of the chunk is copied once for each prefix,
about 20 times for 8-byte values in 1 MiB.

**Test.** `StridedOverwriteTest.FreesTheOverwrittenFragment`
