# A returning server's mark for a peer hid that peer's loss

**Found by** the simulator in CI, in seed 2144 of commit d052039d.

**Symptom.** After the loss of three disks, a read returned zeros or an older write instead of `EIO`.

**Cause.** Server 2 failed over before the repair of its lost disk had ended. Servers 0 and 1, which alone described the writes of that failover, then lost their disks.
On its return, server 2 marked its own shard only up to its own loss, which preceded the failover. In the same update it marked shard 1, which was returning too.
`ListUnmarkedLosses` takes a mark of shard 1 as proof that server 1 has marked every shard that had an acting owner. Server 2 therefore counted only the loss of
server 0, which parity covers. The two peers had the right mark, but had sent it only to each other, after server 2 had scanned them.

**Fix.** A returning server that marks another shard also raises its own mark to its first version, as the peer would have done.

**Cost.** In such a file, the shard's bytes from between its loss and its return give `EIO`, as they already did when the peer marked first.

**Test.** `DamageMarkTest.MarkForAnotherReturningShardRevealsNoOlderWrite`. With only this fix on d052039d, the read of seed 2144 fails with `EIO`.
