# A drain undid a completed `futimens`

**Found by** an independent model-run test of the operator's runbooks. The call returned 0, and the time then reverted.

**Cause.** The command copied the attributes before its rename, which was conditional on the mode and owner but not on the times.

**Fix.** The metadata service copies all attributes in the transaction that replaces the file.

**Test.** `MigrationTest.ACopyGetsTheAttributesThatWereSetJustBeforeTheReplacement`.
