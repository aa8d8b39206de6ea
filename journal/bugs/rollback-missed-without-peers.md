# A rollback after a metadata outage was missed while the peers were away

**Found by:** the author of the fix for short rollbacks. An independent model-run review added that a position could go to
an expired peer, which the start did not ask.

**Symptom:** A server acknowledged a write during a metadata outage and crashed. It started on an older copy of its disk
while its peers were down, and served the old bytes.

**Cause:** Any one peer could hold the only record of the position, so the start could not know whom to wait for, and gave up after half a lease.

**Fix:** A server records its position peers and their disk ids in etcd before it relies on them. The peers that a write
needs and those that a start needs always overlap, and the start waits without a limit. Only live servers are chosen.

| Option | Why not |
|---|---|
| Wait for every peer | One dead server would block the restart of all others. |
| No peers | Writes would stop at each election in etcd. |

**Cost:** With fewer than three live domains, a write waits for the metadata service. With three to five, it does so if a peer
has also just stopped. After a crash, a server whose position peers are all down waits for them or for an operator.

A first version found no peers in a cluster on one host, where each disk counts as a domain.
`LostDiskTest.RestoresDataAndParityAfterRollbackThatLooksLikeCrash` showed that.

**Tests:** `ShortRollbackTest.AStartAfterAMetadataOutageWaitsForAPeerWithItsPosition` fails without the fix.
`APeerWhoseLeaseHasExpiredConfirmsNoWrite` passed before it too: a peer without a lease did not answer.

[Commit records](../commit-records.md) have since replaced this mechanism.
