# One metadata service with another key failed calls

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A change of keys missed one host. 11 of 30 `stat` commands with the right key got `EACCES`, and a server exited in 2 of 8 starts.

**Cause.** A failed handshake was the call's final result, and made that service the preferred one.

**Fix.** A service with another key or wire format counts as unreachable, until most services have refused the call.
The first version required all of them. A second independent model-run test found that a wrong key then waited silently beside one stopped service of three.

**Cost.** While half of the services are down, a client with a wrong key waits for its timeout. The message names the key.

**Tests.** `MembershipTest.AServiceWithAWrongKeyCountsAsUnreachable` and `UsageTest.AWrongKeyIsRefusedBesideAStoppedService`.
