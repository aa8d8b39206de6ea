# etcd members that were restored from different backups served together

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each member was restored from its own latest backup. A later file existed on only one of them.

**Cause.** Their logs were equal, and nothing compared their databases, so the comparisons of a transaction had different results.

**Fix.** A [restored member](partial-restore-diverges-etcd.md) tells the others the revision of its database, and exits if one has another.

**Cost.** Its first start runs `etcdctl snapshot status`, which reads the whole database.

**Test.** `RestoredMemberTest.ItRefusesAMemberWithAnotherBackup`.
