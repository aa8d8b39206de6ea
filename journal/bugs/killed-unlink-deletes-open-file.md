# A killed `unlink` deleted an open file

**Found by:** an independent model-run test of the metadata service.

**Symptom:** `rm` was killed while its request was delayed. 11 to 17 s later, a descriptor on the same mount
gave `ESTALE`.

**Cause:** Only the reply told the mount that it had an orphan. Without it, the mount closed its idle session,
which deletes its orphans.

**Fix:** A removal or rename that is cancelled or times out keeps the session, and polls the file that it may
have unlinked: for 2 minutes, and for as long as the file is open. Letting the call continue instead would
have let a killed `rm` remove a later file of that name.

**Test:** `InterruptedRemovalTest.AnOpenFileLivesUntilItsLastCloseIfTheUnlinkIsKilled`.
