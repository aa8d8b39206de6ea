# A call failed with `EACCES` when another cluster had a server's old port

**Found by** repeating `LifecycleTest.AReclaimedFileIsDeletedOnServersWithoutItsRecords` beside other clusters, where it failed once.

**Symptom.** After a restart of a local cluster, a truncate of a running client failed with "the key is not this cluster's key".

**Cause.** The client's view had the old port, which another cluster's server had got. A failed authentication counted as permanent, so the view was not refreshed.

**Fix.** For a storage server, it counts as a failed connection, unless the metadata services refuse the key too.
Without that exception, an independent model-run test found that an open file waited for its timeout after a change of keys.

**Cost.** A call to a server with a wrong key waits like one to a stopped server.

**Test.** `ForeignServerTest.CallsWaitWhileAnotherClusterHasTheAddressOfAServer` and `UsageTest.AnOpenFileGivesAnErrorAfterAChangeOfKeys`.
