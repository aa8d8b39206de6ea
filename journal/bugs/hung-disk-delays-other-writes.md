# A hung disk delayed writes that had no byte on it

**Found by** an independent model-run test of failover.

**Symptom.** Up to 5 of 10 writes to another server took over 1 s.

**Cause.** The server still answered probes, so each write chose it again for its mirror or size mark, and waited 2 s.

**Fix.** After such a wait, a client avoids the server for 30 s, or until it commits a record. The writes that a client
starts before its first timeout still wait.

**Cost.** Groups are narrower for that time.

**Test.** `FailoverTest.HungDiskDelaysAtMostOneWriteToAnotherServer`
