# A shard's move stalled writes to other servers

**Found by** a model-run review, which ran the isolation scenarios with failover on.

**Symptom.** At a failover, and again at the return, one write that had no bytes on that server waited for 0.3 to 0.7 s of virtual time.

**Cause.** For 0.75 s, a new incarnation reports pending notices in each acknowledgement, because it does not know its predecessor's
[watches](../size-watches.md). That includes those of a size mark's second copy. A write also waited for the notices of
its client's other writes to the file.

**Fix.** A write waits only at the servers that have its data or its mark. During that time a server refuses the marks of other homes, so they go elsewhere.
Not waiting for the second copy would be wrong, since a watcher may have missed the server with the first.

**Cost.** One more round trip for such a mark. If no third domain can take it, the write still waits.

**Test.** `IsolationTest.PausedServerDoesNotSlowRequestsThatMissIt/Parity` and its variant with a partition
