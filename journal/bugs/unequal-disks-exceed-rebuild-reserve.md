# Unequal disks defeated the rebuild reserve

**Found by** a model's reading of the design, and shown in the simulator.

**Symptom.** Three of six disks were three times as large, and clients had filled all. A lost large one was never rebuilt.

**Cause.** Once the small disks are full, new files use only the large ones. Their rebuild stays on those, but the reserve was that of six domains.

**Fix.** Servers publish their capacities in the cluster view. Each computes its reserve in 16 slices, from the disks that
reach the slice. A slice that fewer than three domains reach has the reserve of the one below, since no file is confined to them.

**Cost.** Clients get less of the larger disks. etcd has one more key for each server.

**Test.** `RebuildReserveTest.FullClusterWithUnequalDisksIsRebuilt`
