# An undetected rollback loses a write of which only an absent peer has a record

**Found by** seed 45647 of `simulate` on 3e1ec41. A read returned an older write. So did one of seed 100286, whose last scan skipped both peers after a power loss.

**Cause.** The run combined three faults: it rolled a disk back, lowered that disk's position in etcd, and killed a peer, whose lease expired.
The scan skipped that peer, and no other one reported a fragment that the disk lacked. The seed passes if the position stays, or if the scan waits for the peer.

**Fix.** After a restore, which is how etcd loses a position, [no scan skips an absent peer](../restore-witnesses.md).

**Limit.** A write is recorded by its home, by the published position and by the holder of its group. Without all three, the home gets the same
answers as after a plain crash beside a server that is down. It must either read in both cases or wait in both, and the wait
[was a bug](crash-without-failover-waits-for-absent-server.md): one server that stayed down after a power loss blocked the reads of all others.
The rollback of one disk cannot cause this case, since the write must fall in a metadata outage, and the position peers must be rolled back too.

A scan of the peer after its return [restores the write](skipped-holder-is-never-scanned.md), but reads miss it until then.

**The random runs** were wrong to inject it. They hide rollbacks only without failover, on the assumption that the scan then waits for every peer, which
had ended with ab39881. They now empty the disk if a peer's lease ends before the disk has caught up. The oracle is unchanged.

**Test.** `RestoreTest.AnOldDiskWaitsForEachAbsentServer` and `AnAbsentHomeIsNotComputedFromAnOldDisk`. `RollbackLimitTest` shows the limit.
`ShortRollbackTest.ReadWaitsForTheAbsentServerThatHasTheParity` passes, and has the same faults except the lost position.

## Since the commit records (open)

With [commit records](../commit-records.md), etcd lacks the last second of writes even while it is available. A review of the known limits found that this widens the bug:
if a shared array returns to a snapshot from that second and the holder stays down, acknowledged bytes read as zeros. 0.4.0 detected that.
`KnownRollbackIssueTest.ARollbackOfASharedArrayIsDetectedBesideTheAbsentHolder` shows it, without touching etcd.

**No change of the start can fix it.** The disks that are present and etcd equal those after a power loss just before the write, with one domain lost, and that start must need no operator.
Waiting for every peer does not suffice either: `specs/commit_records.pml` with `HIDDEN_ROLLBACKS` still fails if no answer is skipped (47,082 states).
It holds if a write returns only once etcd has its positions (76,272 states). Two such designs were built, and are in `experiments/etcd_before_acknowledgement`. Both pass that test, and publish while the commit record is flushed.

| Simulator: 16 disks of 100 MiB/s, one client, one seed | Today | Named servers publish: etcd at 1 ms | At 5 ms | The first target publishes: 1 ms | At 5 ms |
|---|--:|--:|--:|--:|--:|
| One rank, 4 KiB; ms for each call | 2.6 | 3.4 | 9.3 | 5.6 | 20.5 |
| Strided, 47,008 bytes, 256 ranks; MiB/s | 803 to 819 | 781 | 368 | 192 | 99 |
| A file each, 128 KiB, 128 ranks | 625 to 644 | 636 | 492 | 327 | 265 |
| A file each, 4 MiB, 16 ranks | 820 to 834 | 732 | 738 | 825 | 381 |

The simulator adds up to as much again to etcd's latency. Neither design was measured on real processes or run on random seeds.

| Design | Why it was not kept |
|---|---|
| The named servers publish | A write needs each of them a second time. Beside one slow link, writes fell to 7% of their rate, where `StragglerTest.SlowLink` requires 75%. A server that stops after its acknowledgement blocks the write until it fails over. 18 of the 806 simulation tests failed, among them `IsolationTest` without parity, and six in which a rebuild beside an oversized shard did not end, for a cause that was not found. |
| The record's first target publishes for them | It passes the tests of the slow link and of isolation, but strided writes lose three quarters of their rate or more. It sends one request for each position, and those of one server compete for its key. |

Both put etcd back into each write, so they fail `CommitRecordTest.WritesCauseNoEtcdTransaction`, `ReadsAndWritesContinueWithoutEtcdForHalfALease` and the limit of five round trips in `EarlyParityTest`.
Neither covers a metadata outage, so `RollbackLimitTest` would remain.

The next design to try is the second with one request for all positions of many records, which the metadata service merges in memory. That needs a new message, and so a new format version.
