# A descriptor of an intermediate copy read outdated bytes after a restore

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A file was copied twice after the backup, and etcd was lost before the servers had deleted the first copy. After `reclaim --recover-copies`,
the path took writes, and a descriptor of the first copy still read the old bytes.

**Cause.** The recovery deleted only the file that the backup names.

**Fix.** It first deletes the copies in between, also one that the backup has under its temporary name. A backup that names one of them is recovered from the latest copy too.

**Cost.** One call, and a tombstone on each server, for each intermediate copy.

**Test.** `LifecycleTest.TheRecoveryOfACopyDeletesTheIntermediateOne`.
