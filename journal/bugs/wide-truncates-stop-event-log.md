# Truncates of wide files stopped the sorting of the event log

**Found by** a model's review of the design, and shown by a model-run test with 400 servers.

**Symptom.** After 1,200 truncates at once, the services logged `received message larger than max` without end, and the unsorted events only grew.

**Cause.** One transaction moved 1,024 events, each with 24 bytes for each server of its file. etcd refuses requests above 8 MiB.

**Fix.** A transaction ends at 512 KiB, which also repairs a cluster that is stuck. The simulated etcd now refuses large requests too.

**Cost.** More transactions for wide files.

**Test.** `EventBurstTest.TruncatesOfWideFilesAreSortedInRequestsThatEtcdAccepts`
