# A restarted server answered no read while a peer was cut off from it

**Found by** an independent model-run test of the core.

**Symptom.** Reads timed out for as long as the partition between the two servers lasted.

**Cause.** The catch-up waited for a peer that kept its lease and its clients, so nothing failed over.

**Fix.** A server whose catch-up waits only for one domain, and cannot connect to it for a lease, reports it as
unreachable, as a client does.

**Cost.** Such a partition moves a shard.

**Test.** `UnreachableServerTest.FailsOverIfARestartedPeerCannotReachIt`
