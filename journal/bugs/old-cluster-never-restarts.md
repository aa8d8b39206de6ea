# A cluster that had run for some minutes did not start after a full stop

**Found by:** independent model-run tests of the operator's tools and of the core. No release had the bug; the
[request epoch](../../docs/internals/metadata.md#retries-and-delayed-requests) introduced it.

**Symptom:** After `cluster down` and `cluster up`, or a power loss, every server logged "waiting for storage servers to
confirm that etcd is current", for ever.

**Cause:** A new process starts with request epoch 0, which is valid until the first outcome expires, after three to four
minutes. From then on it must fetch the epoch before its first mutation. A service refused that call until servers had
confirmed etcd, but a server confirms only after its registration, which is a mutation. No test's cluster was old enough.

**Fix:** The epoch is served without a confirmation. An epoch from an old etcd does no harm, since each transaction
compares it.

To look for more faults of this kind, a patched build started every cluster with an epoch other than 0. It passed 153 tests of
the cluster commands, the metadata service on real etcd and the restore. Nine unit tests failed, since they count on a first
mutation that needs no second round trip, so the patch was not kept.

**Test:** `RollbackTest.NewServerProcessesConfirmAnEtcdWhoseOutcomesHaveExpired`.
