# A create, rename or removal that failed with `EINTR` was applied

**Found by:** an independent model-run test of the clients.

**Symptom:** With the metadata service paused for 1.5 s and a handled SIGHUP, the repeated call got `EEXIST`
or `ENOENT`, although no other process used the name.

**Cause:** The mount stopped waiting for a request that it had sent, as it did for lock calls.

**Fix:** Only a fatal signal ends such a request, as on NFS. The lookups before it can still give `EINTR`.

**Cost:** A handled signal waits for the outcome of one request, for up to 2 minutes.

**Test:** `InterruptedRemovalTest.AChangeThatFailsWithEintrIsNotApplied`.
