# A failed drain left a file read-only for good

**Found by** an independent model-run test of the operator's runbooks. A drain of the last server of one of two domains sealed a file and could not create its copy. Neither a repeat nor `--cancel` helped.

**Cause.** The check before the seal counted servers, not domains, and a seal could not be undone.

**Fix.** The check asks the placement for the copy's layout. A seal is now a sequence number that a later one ends. A failure, a signal and `--cancel` fence the migration in etcd, and then unseal the file.

**Cost.** `--cancel` and `--migrate` list the files of every server.

**Test.** `DrainSafetyTest.TheLastServerOfOneOfTwoDomainsIsNotDrained`, `AFailedMigrationUnsealsItsFile` and `ACancelledMigrationUnsealsItsFileAndCannotReplaceIt`.
