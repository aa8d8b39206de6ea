# One disk got `ENOSPC` while the others had room

**Found by** other seeds of `CheckpointSpaceTest`, with `EmptiedDisk` on 4 hosts of 4 disks, and by a benchmark that filled a healthy cluster to 99%.

**Symptom.** In the last calls of a checkpoint to 95%, one to ten disks were full, and two to five had a fifth free. At 99%, one disk was full without any fault.

**Causes,** from a trace of each server's comparisons in three failing seeds.

1. A server borrowed from its reserve only for a peer that it had seen down, or whose delegate it had been. The emptied disk had restarted between two views, and the disks that its repair made slow had
   few delegates. Of the two servers that failed first in two seeds, neither knew of any lagging peer. In the third, it knew of one of five.
2. Holders are random, and a server turns parity away only after an excess of 1/64 has lasted 2 s. Nothing allowed for the excess that it gains until then.

**Fix.** A server also watches each peer that reports itself slow in a comparison, or that has a pending repair in the view. It may exceed its limit by what half of its peers both hold less and have free,
up to 1/32 of its disk. Peers that are not nearly full do not count, since they are probably not in the same files.

| Simulated | Seeds that failed before | After |
|---|---|---|
| `EmptiedDisk`, 4 hosts of 4 disks, 95% | 3 of 60 | 0 of 200 |
| 16 healthy hosts, 99% | 20 of 20 | 0 of 20 |

The two parts were not measured separately, and the benchmark was not repeated. Why release 0.5.0 passed it was not traced.

**Rejected without building.** A full home could hand its data off. It would pull that back into its reserve when idle, which equals borrowing, and nothing would bound the size of its shard.

**Cost.** The peers can later fill the room that an excess has borrowed. Up to half of the servers have then used the margin of 1/32 that the reserve leaves after a rebuild.
A cluster without a reserve has nothing to borrow.

**Open.** Of 150 random cases, one fails, as it did before: with `parity2`, 8 hosts of 4 disks and one of them lost before a checkpoint of 95%. All disks are then over 95% full. That case failed for 3 of 36 further seeds.
A call of 16 units needs four groups instead of three on 7 domains, which is 9% more space, and the limits rise by only 5% in all. A call of 6 units needs 25% more, and always fails at 90%.
The rest of the disks is the reserve for the second loss, so a higher limit would break that promise for files with full groups. A limit that follows each server's share of narrow groups could keep both. It was not built:
the store does not count those, and the count must survive restarts and follow deletions.

**Tests.** `CheckpointSpaceTest`, with `Healthy`, and with `EmptiedDisk` and `STRIPEFLOW_SPACE_SEEDS=60`. `KnownAvailabilityIssueTest.*TwoParities*` show the open case.
