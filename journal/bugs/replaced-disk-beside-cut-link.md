# A replaced disk that could not reach one peer blocked its shard

**Found by** an independent model-run test of the core.

**Symptom.** The server stayed `catching-up`, and reads of its shard waited until the link was back.

**Cause.** It reported the peer as unreachable, which cannot fail over beside a lost disk.

**Fix.** Such a server reports itself, and an acting owner serves the shard.

**Cost.** Each attempt to return delays the shard's calls by over a lease.

**Test.** `UnreachableServerTest.AnswersIfItStartsOnAnEmptyDiskAndCannotReachOnePeer`, `.FailsOverIfItStartsOnAnEmptyDiskAndHasNoRelayToOnePeer`
