# The backup of a partitioned etcd member was outdated

**Found by** an independent model-run test of the runbooks.

**Symptom.** `etcd backup` succeeded on a member that was cut off from its peers. After a restore, a file from before the backup was gone.

**Cause.** etcd saves the member's local database, whatever its age.

**Fix.** The command first reads the rollback record through the log on that member. It fails if that is impossible for 8 s, or if
etcd is rolled back, so such backups no longer replace the good ones.

**Cost.** A member without a majority needs `etcdctl snapshot save`.

**Test.** `EtcdMemberTest.AMemberWithoutAMajoritySavesNoBackup`.
