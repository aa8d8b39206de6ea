# A killed drain left a file read-only

**Found by** model-run reviews of the drain; it was a documented limit.

**Cause.** Only the command could end a seal.

**Fix.** When the connection that brought a seal is closed, the server has the metadata service fence the migration, and unseals
the file. A seal from before a restore stays, since the copy may have newer bytes. After a restart of the server, the first write
can still get `EROFS`.

A model-run review of this fix found that it left a complete copy behind, which a restore then recovered in place of newer bytes.
The transaction of the fence now deletes that copy, and the recovery skips a copy whose source is unsealed.

**Test.** `DrainSafetyTest.TheServersUnsealTheFileOfAKilledMigration`.
