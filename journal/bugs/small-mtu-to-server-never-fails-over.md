# A server that received no large packets from a client never failed over (partly open)

**Found by** an independent model-run test of the core.

**Symptom.** With packets of over 1,400 bytes dropped, a write timed out after 60 s, and all servers stayed healthy.

**Cause.** The client replaced each stalled connection, and the small replies on the new one ended the silence that it would have reported.

**Fix.** The replacement starts with a probe of 9 KiB, and so stalls before any reply. The write then takes 11 to 13 s.
The padding ends after two leases, so that small calls still get through to a server that cannot fail over.

**Cost.** 9 KiB for each replaced connection. If the server cannot fail over, small calls wait for up to two leases after each large one. Servers of wire format 7 ignore the body of a probe, so the wire version is unchanged.

**Open.** If large replies are dropped instead, small calls of the same client can still prevent the report. A padded reply needs a new wire format.

**Tests.** `SmallMtuTest`, with an expected failure for the replies.
