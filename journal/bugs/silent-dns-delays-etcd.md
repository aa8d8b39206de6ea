# A silent DNS server delayed each connection to etcd

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With the members' names in `/etc/hosts`, a restarted metadata service answered after 76 s instead of 1 s.

**Cause.** gRPC's own resolver queries DNS despite that entry.

**Fix.** Every command but `run` selects gRPC's native resolver, which calls `getaddrinfo` as all other connections do.

**Test.** `HostNameTest`.
