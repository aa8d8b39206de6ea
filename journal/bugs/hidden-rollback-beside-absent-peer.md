# An undetected rollback loses a write of which only an absent peer has a record

**Found by** seed 45647 of `simulate` on 3e1ec41. A read returned an older write. So did one of seed 100286, whose last scan skipped both peers after a power loss.

**Cause.** The run combined three faults: it rolled a disk back, lowered that disk's position in etcd, and killed a peer, whose lease expired.
The scan skipped that peer, and no other one reported a fragment that the disk lacked. The seed passes if the position stays, or if the scan waits for the peer.

**Fix.** After a restore, which is how etcd loses a position, [no scan skips an absent peer](../restore-witnesses.md).

**Limit.** A write is recorded by its home, by the published position and by the holder of its group. Without all three, the home gets the same
answers as after a plain crash beside a server that is down. It must either read in both cases or wait in both, and the wait
[was a bug](crash-without-failover-waits-for-absent-server.md): one server that stayed down after a power loss blocked the reads of all others.
The rollback of one disk cannot cause this case, since the write must fall in a metadata outage, and the position peers must be rolled back too.

A scan of the peer after its return would restore the write, but only after reads had missed it. It has not been built.

**The random runs** were wrong to inject it. They hide rollbacks only without failover, on the assumption that the scan then waits for every peer, which
had ended with ab39881. They now empty the disk if a peer's lease ends before the disk has caught up. The oracle is unchanged.

**Test.** `RestoreTest.AnOldDiskWaitsForEachAbsentServer` and `AnAbsentHomeIsNotComputedFromAnOldDisk`. `RollbackLimitTest` shows the limit.
`ShortRollbackTest.ReadWaitsForTheAbsentServerThatHasTheParity` passes, and has the same faults except the lost position.
