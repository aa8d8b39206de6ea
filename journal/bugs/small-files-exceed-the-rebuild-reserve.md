# Small files exceeded the rebuild reserve

**Found by** an independent model-run test of the core.

**Symptom.** Five servers were 94% full of 256 KiB files. The rebuild filled the survivors and never ended.

**Cause.** A group that spans all domains is split in two. The reserve assumed that the removed members of many groups share new ones, but groups do not span files.

**Fix.** The reserve covers a second parity for each such group.

**Cost.** Clients get less space with 4 to 33 domains: 58% instead of 65% with 4, 75% instead of 83% with 8, and 85% instead of 90% with 16.

**Test.** `RebuildReserveTest.ClusterThatIsFullOfSmallFilesIsRebuilt`
