# A server that restarted while cut off from its peers never failed over

**Found by** an independent model-run test of the core.

**Symptom.** It kept its lease and stayed `catching-up`, so reads of its shard timed out.

**Cause.** A catch-up reported unreachable peers only if they were one domain.

**Fix.** With unreachable peers in several domains, the server reports itself, unless another domain is being repaired too.

**Cost.** None.

**Test.** `UnreachableServerTest.FailsOverIfItRestartsAndCannotReachItsPeers`
