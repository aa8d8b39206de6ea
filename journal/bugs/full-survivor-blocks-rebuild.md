# One full survivor blocked a rebuild

**Found by** an independent model-run test of the core.

**Symptom.** One survivor's file system was full, and the other three were over 80% free. A 6 s rebuild had not ended after 90 s.

**Cause.** Each pass chose the full server as a delegate if it was the only one outside a fragment's group.

**Fix.** Delegates are chosen in proportion to their free space, and a full one only if all are full. A delegate that
answers `ENOSPC` counts as full for the rest of the pass. A file's size marks need only reach two domains.

**Cost.** A delegate inside the group's domains splits the group, which takes one more parity record.

**Test.** `RebuildRoomTest.OneFullSurvivorDoesNotBlockTheRebuild`
