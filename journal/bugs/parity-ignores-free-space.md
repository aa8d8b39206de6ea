# Parity and handoffs filled one disk, and checkpoints got `ENOSPC`

**Found by** a model-run test at the limits, with hosts of several disks.

**Symptom.** After one disk of a host was lost, or only missed one checkpoint, its neighbor filled up to 1.9 times as fast as the others. It was then short of space, the next
checkpoint left it out, and the returned disk filled in turn: every later checkpoint failed at 55% full. Beside a slow disk, a checkpoint of 89% failed.

**Cause.** A group that spans all domains gives each domain the same bytes, however many disks it has. Holders and delegates were chosen by load alone, and a server accepted
their records up to the limit that its own stripes need.

**Fix.** Each server compares its space with a sample of its peers, after each 1/64 of its capacity that it fills (`PeerSpace`). One that is fuller than two thirds of them answers
parity and handoffs with `Bypass`. The client then chooses other servers, and plans groups that leave a holder outside such domains. The neighbors of a missing disk may also use their
reserves, as far as that disk has room. A shortage is judged without the free space of lagging servers, and without that of fewer domains than a file needs. No format changes: a client of 0.5.0 treats that `Bypass` like a slow server's.

**What failed.**

| Option | Result |
|---|---|
| The client avoids such a server for 16 times the latency of the slice. | Writes that waited for a deletion made that 16 s. Disks ended between 1,119 and 2,724 KiB. The duration now counts choices of holders. |
| Any excess counts at once. | One write of 3 MiB to four disks of 1.2 MiB got narrower groups from the order of its flows, and a full-disk test failed for 7 of 10 seeds. Without a fault, the excess must now last 2 s. |
| The comparison is an ordinary call between servers. | Each waited for the publication of the caller's log position, which took etcd transactions: 11 instead of at most 6 in one test. |
| The neighbors of a lagging disk get their whole reserves. | On real processes, that sustained the lag: 76 MiB at a limit of 46, and the next rebuild did not fit. |
| The mean free space leaves out the emptiest samples, whatever their domains. | On real processes, one disk that was added to each host stayed unused. |

Free space in every `LoadReport` would be more direct, but needs a new wire format.

**Cost.** Up to 16 status calls for each 1/64 of a disk. On 8 hosts of 2 disks, a checkpoint of 1,856 MiB takes 2,146 MiB when all are healthy, and 2,203 MiB without one disk (one run).

**Tests.** `CheckpointSpaceTest`, with `LostDisk`, `SlowDisk` and `ReturningDisk`; `RebuildReserveTest.NeighborOfAReturnedDiskKeepsItsReserveOnceThatIsFull` and `DiskThatIsAddedToEachHostIsUsed`.
