# A replaced server waited for the first servers of a cluster that had grown

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A cluster with `none` grew from one server to six. With server 0 down and the metadata service restarted, a server on a new disk did not start.

**Cause.** A regression of [an earlier fix](early-empty-disk-deletes-newer-files.md), which needs half of the servers from before the last rise of the floor. The floor rises only on demand, so that set could be arbitrarily old.

**Fix.** A server that joins an etcd which most servers have confirmed rewrites the floor with the same value, and so belongs to that set.

**Limit.** A server that joins between the start of a service and that confirmation counts only after the next such write.

**Cost.** One more key in the read of each heartbeat. New servers that join at the same time conflict on the floor, and the service repeats their transactions.

**Test.** `SecondRestoreTest.ServersThatJoinedAConfirmedEtcdConfirmItWithoutTheFirstOne`.
