# A drain's copy lacked an acknowledged extending truncate

**Found by** an independent model-run test of the operator's tools. It needed no fault.

**Cause.** The copy took its size from servers that had not applied a truncate that etcd had already committed.

**Fix.** A server applies all committed events before it confirms a seal, and any truncate after the start of the migration prevents the replacement.

**Test.** `DrainSafetyTest.ACopyHasATruncateThatTheServersHadNotApplied`.
