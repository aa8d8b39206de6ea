# A partition between two servers stopped reclamation and rebuilds

**Found by** an independent model-run test of the core.

**Symptom.** With one link cut and all servers healthy, overwrites filled the disks and got `ENOSPC`. The rebuild of a third server never ended. A server that restarted beside an absent disk never caught up.

**Cause.** Passes, rebuilds and catch-ups need calls between all servers of a file, and had only the direct connection.

**Fix.** A third server relays the calls while the direct connection fails. A failover of one end cannot replace that: beside an absent disk, parity covers neither end.

**Cost.** A new request type. Relayed data crosses the network twice. A peer that is silent for a quarter of a lease gets a probe connection, and a dead one is probed through up to 8 other servers until its lease ends.

**Still open.** Without a server that reaches both ends, passes still wait: `ServerPartitionTest.SpaceComesBackBesideAServerThatReachesNoPeer`.

**Test.** `ServerPartitionTest`
