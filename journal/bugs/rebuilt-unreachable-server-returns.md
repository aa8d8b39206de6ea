# A rebuilt, unreachable server took its shard back when another died

**Found by** an independent model-run test of the core.

**Symptom.** Writes waited for the whole rebuild of the second server.

**Cause.** A withdrawn server returned whenever it could not fail over, although nothing needed its disk.

**Fix.** A rebuilt server stays away while it could not give its shard up again, unless writes need it.

**Cost.** None.

**Test.** `UnreachableServerTest.RebuiltServerStaysAwayWhenAnotherIsLost`
