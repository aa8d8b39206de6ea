# After `accept-restore`, a running mount ignored a `chmod`

**Found by** an independent model-run test of the operator's runbooks. A busy directory still showed mode 0777 after `chmod 700`,
and another user read a file in it.

**Cause.** A mount keeps the permissions with the highest `permission_version`. The restore lowered that counter, so later changes
looked older.

**Fix.** A change raises the version to at least the Unix time in nanoseconds.

**Test.** `RollbackTest.AChangeOfModeSupersedesThoseThatTheBackupLacks`.
