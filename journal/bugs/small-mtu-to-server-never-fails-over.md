# A link to a client that dropped large packets blocked its calls

**Found by** an independent model-run test of the core.

**Symptom.** With packets of over 1,400 bytes dropped, a write timed out after 60 s, and all servers stayed healthy.

**Cause.** The client replaces each stalled connection, and the small replies on the new one end the silence that it would have reported.

**A fix was undone.** d6e5aff started each replacement with a probe of 9 KiB, and the write then took 11 to 13 s. A second independent model-run test gave one client
that fault towards all servers. It then failed a healthy server over again and again, so the cluster was unprotected for two thirds of the time.
Padding the other probes would not suffice, since replies to small calls also count as proof that the client's own link works. A padded reply needs a new wire format.

**Fix.** Nothing is detected, and nothing fails over. After two consecutive connections have stalled while a new one worked, the next has a `TCP_MAXSEG` of 1,200, which its SYN announces to the peer.
One stall is not enough, since that is common after a partition.

With real processes, an MTU of 9,000 and a filter that dropped one server's packets of over 1,400 bytes, a write and a read of 8 MiB each took 13.6 s instead of timing out after 40 s (one run).

**Cost.** After two partitions within 2 minutes, a healthy connection has small segments until it closes. Their CPU time was not measured.

**Tests.** `SmallMtuTest` covers each direction, and checks that no server fails over. `TcpNetworkTest.SmallSegmentLimitReachesThePeer` covers the kernel's part.
