# An overloaded metadata service multiplies its load (open)

**Found by:** a [benchmark of 40,000 unlinks](../metadata-batching.md#copies-behind-a-burst).

**Symptom:** With an etcd latency of about 100 ms, three simulated services executed 15,600 requests for 9,000 creates. Every call succeeded.

**Cause:** After 750 ms without a reply, a client sends a copy to the next service. It cannot distinguish a queue from a paused service.

**Fix:** None. These options were considered, and not built:

| Option | Objection |
|---|---|
| No copy while the service answers the client's other calls | Most clients have one call at a time. |
| `EBUSY` for a request that has been queued for long | Clients would poll, and calls would lose their order, so some could starve. |
| The service tells the client that its queue advances | The most promising. It needs a new message, and lease renewals must still be copied. |

**Test:** `MetadataOverloadTest.QueuedRequestsAreNotCopiedToOtherServices`, an expected failure.
