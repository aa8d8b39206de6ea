# A returning witness forgot the change that etcd had lost

**Found by** reading the code, for the [rollbacks that no start can notice](../rollback-limits.md).

**Symptom.** etcd and two of three servers were rolled back, and lost a `mkdir`. The third server returned with the record of that change, and nothing reported the loss.

**Cause.** A server exchanges etcd's progress with the services before it registers, and both keep the later change. Once the old etcd had passed the lost revision, that replaced the evidence.
The revision of the server's lease did not reveal it either, since its acting owner had renewed that.

**Fix.** A service remembers the latest change of each writer that any server reports, until its next poll has found that change in etcd. That also covers a server that was only paused or cut off, and needs no new format.
`specs/returning_witness.pml` verifies it, and fails if only the service's last change is checked.

**Cost.** Counted: one more key in each poll of etcd for each reported writer, and no transaction.
The report stops all calls until an [operator acts](../../docs/operations.md#rolled-back-etcd), even long after the rollback, and even if the lost change was never acknowledged.

**Limits.** The change is missing while that witness is absent. The evidence is lost if every service that has received it stops before its next poll.

**Tests.** `ReturningWitnessTest` with real processes, and `HiddenEtcdRollbackTest.AReturningWitnessRevealsTheLossAfterLaterChanges`.
