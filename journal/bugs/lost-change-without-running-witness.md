# A lost metadata change went unnoticed while all that knew of it were down

**Found by** reasoning, and later shown on real processes by an independent model-run test.

**Symptom.** A `mkdir` succeeded while the storage servers were stopped. One etcd member returned on a snapshot and formed a majority with a lagging one. The directory was gone, and no rollback was reported.

**Cause.** Both the wait for the witnesses and the confirmation of etcd ended after a timeout.

**Fix and cost.** Both need a quorum of a [stored set of witnesses](../etcd-witnesses.md).

**Tests.** `WitnessQuorumTest`, `SingleEtcdMemberTest.AChangeIsRefusedWhileItsWitnessesAreDown` and `EitherOfTwoServersNoticesALostChange`.
