# One metadata service with another key failed calls

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A change of keys missed one host. 11 of 30 `stat` commands with the right key got `EACCES`, and a server exited in 2 of 8 starts.

**Cause.** A failed handshake was the call's final result, and made that service the preferred one.

**Fix.** A service with another key or wire format counts as unreachable, until every service has refused the call.

**Cost.** While a service is down, a client with a wrong key waits for its timeout. The message names the key.

**Test.** `MembershipTest.AServiceWithAWrongKeyCountsAsUnreachable`.
