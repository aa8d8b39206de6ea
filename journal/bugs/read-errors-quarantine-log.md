# Brief read errors made most of the log unusable

**Found by** an independent model-run test of the storage servers.

**Symptom.** After 2 s of read errors, every write got `ENOSPC` with 50 of 128 MiB in use.

**Cause.** The cleaner excluded each segment that had failed once, until all its data was dead.

**Fix.** It tries them again after 5 s, and continues while that succeeds.

**Cost.** One attempt every 5 s while an error lasts.

**Test.** `BadBlockTest.CleaningResumesAfterTransientReadErrors`
