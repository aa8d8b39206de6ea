# A truncate that was lost with etcd never ended

**Found by** an independent model-run test of the runbook for a rolled-back etcd, with running jobs.

**Symptom.** etcd had committed a truncate, and was lost before a server applied it. After the restore the call waited until its timeout, and so did
every size query and read of that open file. If another client truncated the file meanwhile, the call succeeded although its bytes remained.

**Cause.** The client stored the revision of its truncate as known, and waited until each server reported that revision or a later one.

**Fix.** Only a server's reply makes a revision known. If a server lags, or none reports exactly this truncate, the client asks whether etcd has been restored
since, and then returns `EIO`. It does not repeat the truncate, because an absent server may have applied it.

**Cost.** One more metadata call for a truncate that a later one has replaced on all its servers.

**Limit.** If only one disk had applied the truncate and is lost too, a file that was open and got its reply waits until it is opened again or truncated.
`RestoreTest.ATruncateThatOnlyALostDiskHadAppliedBlocksNoLaterCall` expects that failure.

**Test.** `RestoreTest.ATruncateThatWasLostWithEtcdFailsAndBlocksNoLaterCall`.
