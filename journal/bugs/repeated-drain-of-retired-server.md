# A second drain of a retired server failed in a local cluster

**Found by** an independent model-run test of the operator's runbooks. It ended with "cannot rename server-5.toml".

**Cause.** The first drain had renamed that file.

**Fix.** A missing file counts as renamed.

**Test.** `DrainSafetyTest.TheDrainOfARetiredServerCanBeRepeated`.
