# A drain fills the other disk of its host

**Partly open. Found by** a model-run test of the operator's tools. Release 0.5.0 has it too.

**Symptom.** On 4 hosts of 2 disks that were 55% full, a drain left one disk at 100% and the others at 58%. The next write to an open checkpoint got `ENOSPC`, and `rebalance` could not help.

**Cause.** Only the other disks of the same host can take a fragment or its parity and keep the group whole, so the rebuild prefers them until they are physically full.

**Partial fix.** A full server now [hands off its own stripes](delegates-fill-after-power-loss.md), and the tester's script passes. That is limited to the bytes that it has stored for others since its start, so the error returned after a restart.
The limit therefore does not apply while the cluster view has a drained disk in the server's domain. With a restart, the script then passed 3 of 3 runs, and failed 1 of 1 without that. As a cost, a narrow file that outgrows such a server can fill its spares.

**What remains.** The copies also take that disk's reserve. If 4 hosts of 2 disks are 75% full, drained and then filled, a lost host's rebuild waits for a deletion in the simulator. From 55%, it ends.
`rebalance` is unchanged, so it probably still cannot relieve that disk.

**Rejected.** `experiments/drain/spread_copies.patch` gives a drain's copies to other hosts once the preferred disk has 1/16 less spare room than the median.
The split groups need new parity, and a full-width group of the other hosts can again store it only on that disk. That parity does not count for the handoff, and it takes room.
The table gives what an open file could still write in the simulator, relative to the stored data. It was measured with the first version of the handoff.

| Hosts x disks, full, drained disks | Fullest disk, of its initial limit | Without a restart | After a restart |
|---|--:|--:|--:|
| 4 x 2, 55%, 1 | 110%, patched 88% | 40%, patched 31% | 0%, patched 36% |
| 4 x 2, 75%, 1 | 157%, patched 122% | 9%, patched 3% | 0%, patched 0% |
| 4 x 4, 36%, 3 of one host, with larger windows | 147%, patched 95% | 93%, patched 55% | 0%, patched 0% |

Together with the final handoff, it let that rebuild end. But the further parity puts the other disks of a fuller cluster at their limits: on 6 hosts of 2 disks with `parity2`, a drain at 90% left them at 100% instead of 92%. A complete fix would also narrow the new groups, so that their parity can go elsewhere.

**Tests.** `RebuildReserveTest.OpenFileGrowsAfterADrainHasFilledTheOtherDiskOfItsHost`, and the expected failure `KnownRebuildReserveIssueTest.ClusterThatIsFilledAfterADrainIsRebuilt`.
