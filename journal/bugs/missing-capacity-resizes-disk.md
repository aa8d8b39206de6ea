# A server's file without `capacity` resized its disk

**Found by** an independent model-run test of the configuration files.

**Cause.** `capacity` had a default of 16 GiB, which no real disk has. A server whose file had lost the line refused new data without a message.

**Fix.** The setting is required. `cluster up` and `cluster init` have always written it. The disk does not record its capacity, so there is no earlier value to keep.

**Test.** `UsageTest.AServerNeedsItsCapacity`.
