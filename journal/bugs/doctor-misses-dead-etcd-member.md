# `doctor` did not report a dead etcd member

**Found by** an independent model-run test of the tools. With one of three members dead, it printed only `ok` lines for the cluster.

**Cause.** Only the metadata services reach etcd, and they did not pass on the results of their polls.

**Fix.** They report the members that do not answer. `doctor` and the `problems` of `cluster status` name them.

**Test.** `MonitoringTest.DoctorWarnsOfADeadEtcdMember`.
