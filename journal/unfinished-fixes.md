# Two fixes that are built but not applied

Both are patches for `git apply -3`. They are not in the product because existing tests fail with them, and a fault test must not be loosened.

## Witnesses and explicit creation: `experiments/etcd_witnesses`

It keeps a stored set of at most seven witnesses (modelled), and acknowledges no metadata change without a majority of them. An empty etcd becomes a cluster only with a one-shot permit
or `meta create-cluster`. The current etcd member waits beside restarted old ones, and the restore uses `etcdutl`. The scripts for the old member, the empty etcd and `etcdutl` passed once each.
Its cost: with one of two domains down, changes of metadata and locks wait.

| Failing test | Cause |
|---|---|
| `BenchTest.AFailedCallNamesTheServer`, `LifecycleTest.ACancelledDrainRemovesItsCopies*` | They change metadata with one of two servers down. |
| Two of `RaisedFloorTest` | Probably their set-up needs a confirmation that is now refused. |
| `FailoverTest.LossThatARunningProcessFindsCanBeAccepted`, and 1 of 600 seeds | Undiagnosed |
| `EtcdMemberTest.TheCurrentMemberIsKeptBesideARestartedOldOne` | The member waits, but `--force-new-cluster` then reports a rollback. |

The mount, fault, client and installation suites have not run with it.
