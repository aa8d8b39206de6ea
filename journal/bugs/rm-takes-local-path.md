# `stripeflow rm` took a local path for one in the cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `stripeflow rm -r results`, typed in a subdirectory of a mount, would remove the cluster's `/results`.

**Cause.** The prefix `sf:` was optional, and only `mv` checked for it.

**Fix.** `rm` and `mv` share that check, and change nothing if any operand fails it.

**Test.** `FileToolsTest.ALocalPathRemovesNothingInTheCluster`.
