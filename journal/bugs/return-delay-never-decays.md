# A server that was unfit a few times stayed away for up to 80 minutes

**Found by** `stripeflow check`, with repeated partitions.

**Symptom.** A healthy server stayed `withdrawn` long after a short partition.

**Cause.** The delay doubled with each absence in the life of the process.

**Fix.** It halves with every 30 leases for which the server keeps its shard. Faults in quick succession still double
it.

**Cost.** A server that is unfit at long intervals delays calls more often.

**Test.** `UnreachableServerTest.ReturnsSoonAfterEachOfSeveralDistantPartitions`
