# A long purge counted as a hung disk

**Found by** an independent model-run test of the storage servers.

**Symptom.** A write waited 14 s for the purge of 6 million index keys, and the server showed `disk-hung`.

**Cause.** Only writes to the log counted as progress.

**Fix.** Steps of a purge, and of the cleaner's index scans, count too.

**Cost.** None. The write waits as long as before.

**Test.** `PurgeTest.AnAppendThatWaitsForALongPurgeIsNoHungDisk`
