# `server drain --cancel` exited with 1 while one of two domains was down

**Found by** an independent model-run test of the core.

**Symptom.** The drain was cancelled, but the command waited for a minute and failed.

**Cause.** Either of two domains could end a restore alone, so both had to save the cancellation.

**Fix.** A restore now [needs a report from both](replaced-disk-ends-restore-of-two-domains.md), so all servers of one domain suffice.

**Cost.** If that domain's disks are lost with etcd before the other returns, the server is draining again.

**Test.** `RestoreTest.OneOfTwoDomainsSavesTheCancellationOfADrain`.
