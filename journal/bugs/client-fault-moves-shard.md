# One client's own fault made healthy servers fail over

**Found by** model-run tests at the limits, and of pools.

**Symptom.** A client with an uplink of 5 Mbit/s, or without free descriptors, made one healthy server after another give up its shard. Conversely, a client that could not reach one host of each pool reported neither.

**Cause.** The client reported any server that answered no probe for 4 s on its existing connection, even behind its own backlog or without a socket. It compared the silent domains of all pools with the parity of one.

**Fix.** In each of eight rounds, the client opens a new connection to the silent server, and one to a server that has answered. It reports only if all of the latter work and none of the former.
That needs no list of local errors, and covers packet loss too. It counts the silent domains by pool, and reports only in a pool for which it waits.

A second witness was not required, since a server that only one client cannot reach must still fail over.

**Cost.** Sixteen connections for each check of one server. A client with a fault of its own cannot report a server that it really cannot reach.

**Tests.** `FailoverTriggerTest.ClientThatCannotOpenConnectionsMovesNoShard` and `ClientThatCannotReachOneServerOfEachPoolReportsTheOneThatItNeeds`.
