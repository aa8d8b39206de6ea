# A scan that found a rollback still skipped the absent peers

**Found by** `simulate --seeds 100000` on 3e1ec41, with parity and without failover.

| Seed | Skipped peers | Symptom | Test in `RollbackBesideAbsentPeerTest` |
|--:|---|---|---|
| 11096 | One that had stopped | A size below an acknowledged write's end | `SizeQueryWaitsForThePeerWithTheMark` |
| 51009 | One that had stopped | Zeros instead of an acknowledged write | `ReadWaitsForThePeerWithTheGroup` |
| 19159 | Four that started later after a power loss | Zeros, although all servers were healthy | `WritesComeBackFromPeersThatStartLater` |

Each run rolled a disk back and lowered its position in etcd, so that the start looked like one after a crash.

Real processes showed it too, with 4 servers: 24 overwrites during a metadata outage, a kill of all servers, a rollback of the home, and the loss of
`peer_positions` on the only peer that started with it. In two runs, 17 and 18 units had their old bytes once all servers were healthy. With that file intact, none had.

**Cause.** The scan after a crash [skips a peer without a lease](crash-without-failover-waits-for-absent-server.md), unless the disk has lost records.
That was decided at the start of each scan, before another peer's reply had shown the loss. The skipped peer's fragments and marks were then never restored.

**Fix.** When a scan finds the first live fragment that the disk lacks, the skipped peers are scanned too, with or without failover.

**Cost.** Such a server waits for those peers, as it does on a disk that its registration finds stale.

If no peer that answers has such a fragment, [the loss stays hidden](hidden-rollback-beside-absent-peer.md).
