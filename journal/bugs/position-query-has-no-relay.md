# A server that was cut off from its position peers never started after a crash

**Found by** reading the code.

**Symptom.** The server stayed `starting` for as long as the partition lasted, although another server reached both sides. Without parity, reads of its shard timed out.

**Cause.** The query for its log position runs before the server has a `PeerRouter`, and had only direct connections.

**Fix.** Each second, every unanswered query is also sent through a random live server. An answer names the peer's disk, so its route does not matter. Only the first answer of a peer counts.
`PeerRouter` did not fit: it needs half a lease to choose a relay, and its direct connections refuse a peer that is starting too. A relay still reaches only a peer that is serving.

On nine real servers, of which one could relay, a read after the crash took 2.4 to 5.3 s in five runs. Before, it timed out after 60 s.

**Cost.** One connection per second for each silent peer, while the start waits.

**Tests.** `ShortRollbackTest.ARelayedQueryConfirmsACurrentDisk` and `.ARelayedQueryDetectsARollbackAfterAMetadataOutage`.
