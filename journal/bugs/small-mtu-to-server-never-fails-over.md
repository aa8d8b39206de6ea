# Open: a server whose link to a client drops large packets never fails over

**Found by** an independent model-run test of the core.

**Symptom.** With packets of over 1,400 bytes dropped, a write timed out after 60 s, and all servers stayed healthy.

**Cause.** The client replaces each stalled connection, and the small replies on the new one end the silence that it would have reported.

**A fix was undone.** d6e5aff started each replacement with a probe of 9 KiB, and the write then took 11 to 13 s. A second independent model-run test gave one client
that fault towards all servers. It then failed a healthy server over again and again, so the cluster was unprotected for two thirds of the time.
Padding the other probes would not suffice, since replies to small calls also count as proof that the client's own link works. A padded reply needs a new wire format.

**Tests.** `SmallMtuTest` has an expected failure for each direction, and checks that such a client causes no failover.
