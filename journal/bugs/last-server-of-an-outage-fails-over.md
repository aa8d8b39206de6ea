# The last server to return from a mass outage lost its shard

**Found by** running a directed simulation with other seeds: 9 of 200 failed.

**Symptom.** Three paused servers resumed together, and one of them failed over.

**Cause.** After two had renewed their leases, the third was the only expired one, which looks like a single failure.

**Fix.** For 2 s after a disk becomes live again, the metadata service starts no failover of a server whose lease has expired.

**Cost.** A server that does not survive a common outage fails over up to 3 s later.

**Test.** `FailoverTest.LastServerToReturnFromAMassOutageKeepsItsShard`
