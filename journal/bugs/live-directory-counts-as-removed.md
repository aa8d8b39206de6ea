# A live directory counted as removed, and kept its old mode

**Found by:** an independent model-run test of the fix of [moved directories](moved-directory-is-stale.md),
which caused it.

**Symptom:** Another mount renamed an open directory, and this one reused its name. A user could then open its
files after `chmod 700`.

**Cause:** The mount inferred the replaced directory from the name that it had last seen.

**Fix:** It takes the id from the metadata service's reply.

**Test:** `PathRaceTest.ADirectoryStaysLiveIfItsOldNameIsReused`.
