# A shard's move stalls writes to other servers (open)

**Found by:** a model-run review, which ran the isolation scenarios with failover on.

**Symptom:** At a failover, and again at the return, one write that has no bytes on that server waits for 0.3 to 0.7 s of virtual time.

**Cause:** For 0.75 s, a new incarnation reports pending notices in each acknowledgement, because it does not know its predecessor's
[watches](../size-watches.md). That includes the acknowledgements of parity and of a size mark's second copy. A write also waits for the notices of
its client's other writes to the file.

**Fix:** None was tried. A write would have to wait only for its own notices, and a parity record for none.

**Test:** `IsolationTest.PausedServerDoesNotSlowRequestsThatMissIt/Parity` and its variant with a partition, as expected failures. They still fail
for a stall of 1 s, or if the other calls lose 10% of their speed.
