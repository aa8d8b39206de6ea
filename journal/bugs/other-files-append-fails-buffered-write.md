# Open: appends to other files fail a buffered write across a restart

**Found by:** an independent model-run test of the clients.

**Symptom:** A write was buffered while its server restarted, and two files with the same id modulo 4,093 got an append. `close` gave `EIO`.

**Cause:** Files share the [records of append versions](server-restart-fails-buffered-write.md). Each names one file, and its second version counts for all others.

**Why it stays:** More files in a record only move the limit. An exact record needs a key for each file, and its deletion.

**Test:** `AppendVersionTest.AppendsToOtherFilesAreNotLaterAppends` expects the failure.
