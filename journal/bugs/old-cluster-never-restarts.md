# A cluster that had run for some minutes did not start after a full stop

**Found by:** an independent model-run test of the operator's tools. No release had the bug; the
[request epoch](../../docs/metadata.md#retries-and-delayed-requests) introduced it.

**Symptom:** After `cluster down` and `cluster up`, or a power loss, every server logged "waiting for storage servers to
confirm that etcd is current", for ever.

**Cause:** A new process starts with request epoch 0, which is valid until the first outcome expires, after three to four
minutes. From then on it must fetch the epoch before its first mutation. A service refused that call until servers had
confirmed etcd, but a server confirms only after its registration, which is a mutation. No test's cluster was old enough.

**Fix:** The epoch is served without a confirmation. An epoch from an old etcd does no harm, since each transaction
compares it. A new cluster now starts with an epoch other than 0, so that every test runs the path of an old cluster.

**Cost:** One more round trip for a process's first mutation in a cluster's first minutes.

**Test:** `RollbackTest.NewServerProcessesConfirmAnEtcdWhoseOutcomesHaveExpired`, and every test that restarts a cluster.
