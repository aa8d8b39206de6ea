# After a drain, old descriptors waited for their timeout

**Found by** an independent model-run test of the operator's runbooks. Calls on units of the removed server gave `ETIMEDOUT` instead of `ESTALE`.

**Cause.** Only that server would have told the client of the deletion.

**Fix.** Before it retries a server that the view lacks, the client asks the metadata service whether the file exists.

**Test.** `DrainSafetyTest.ADescriptorDoesNotWaitForARemovedServer`.
