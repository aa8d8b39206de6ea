# An overloaded metadata service multiplied its load

**Found by:** a [benchmark of 40,000 unlinks](../metadata-batching.md#copies-behind-a-burst).

**Symptom:** With an etcd latency of about 100 ms, three simulated services executed 15,600 requests for 9,000
creates. Every call succeeded.

**Cause:** After 750 ms without a reply, a client sent a copy to the next service. It could not distinguish a
queue from a paused service.

**Fix:** While a mutation waits, the client probes its service every 200 ms with a read of etcd, which has its
own queue. The 750 ms count from the last answer, so a paused or partitioned service costs as much as before.
Probing ends after 5 s, or a quarter of the call's timeout, since a service that can read may still be unable
to write. Lease renewals are copied as before.

Two other options were not built. Counting the replies to a client's other calls fails because most clients
have one call at a time. With `EBUSY` for a long queue, clients would poll, and some calls could starve.

**Cost:** Five reads a second for each waiting client. A queue of over 5 s still causes copies.

**Test:** `MetadataOverloadTest.QueuedRequestsAreNotCopiedToOtherServices`.
