# A server that was cut off served a deleted file for a lease

**Found by:** an independent model-run test of the core.

**Symptom:** Reads through an open handle succeeded for 9 s after the deletion, where the guarantees allowed 1
s. They returned the last contents of the file.

**Cause:** Deletions arrive with heartbeats, and a server answers for a lease without one.

**Fix:** Once its heartbeat is 250 ms overdue, a server fetches its deletions through a peer, four times a second.
A peer whose own heartbeat is overdue refuses, so an overloaded metadata service gets no further requests.

**Cost:** Those calls, for at most a lease.

**Limit:** A deletion at the start of the partition takes up to 1.5 s, and longer for each peer that fails. A server that reaches no such peer,
or that resumes after a pause, still answers until its lease ends or its next heartbeat is answered. Neither it nor a client
beside it can tell that state from a metadata outage, during which reads and writes are promised to continue. The deletion would have
to wait for every server of the file or for its lease, so one paused server would stop every `unlink`.

A wait only for servers that are known to be late would not do, since a server that is cut off just before the `unlink` is not late yet.
Linux does not refuse such calls at once either: on ext4, an unlinked file stays readable and writable until its last `close` (`unlink(2)`).
The guarantee is therefore one lease, with the last contents until then.

That bound did not hold either. A server that resumed after a longer pause renewed its lease first, and answered while its tombstone was being flushed.
Its calls now wait while an event from more than a lease ago may be unapplied. That costs one comparison for each call, and nothing for `unlink`.

| Option for a part of that | Why it was not built |
|---|---|
| Heartbeats every 750 ms, and several peers at once after 850 ms | A metadata service that is 100 ms late would get a multiple of its load. |
| Refuse all calls after a pause or a late heartbeat, until the events have arrived or a timeout | It stalls all files of a server at each metadata outage, and could stop a starved server, to hide the last bytes of a deleted one. |

**Tests:** `CutOffHomeTest`.
