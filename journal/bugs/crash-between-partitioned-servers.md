# With the servers split in two halves, a crash makes a shard unreadable (open)

**Found by** an independent model-run test of the core.

**Symptom.** Two domains cannot reach two others, while clients and metadata services reach all. A server crashes and restarts on its intact disk.
Reads of its shard wait until the partition ends. Nothing is lost.

**Cause.** Its catch-up needs every live peer, and an acting owner needs all domains but one. No server can relay between the halves.

**Options.** None was built. A relay through the metadata service would put data on the process that renews every lease.
Serving without the scans would leave the earlier incarnation unfenced at the other half.

**Test.** `ServerPartitionTest.ServerThatCrashesInOneHalfOfThePartitionServesReads`, an expected failure.
