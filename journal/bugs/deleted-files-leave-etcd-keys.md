# Deleted files and stopped services left keys in etcd

**Found by** a review of the design, and reproduced by a model-run test of the metadata path.

**Symptom.** An empty file system had a `file_range` key for every 4,096 ids ever used, and `writer` keys for each start of a service.

**Cause.** Nothing deleted them.

**Fix.** With format version 9, each service deletes the keys of empty ranges every 30 s. A cache could then miss a deletion in a range that had no key before it and has none after it.
So the sweep rewrites `file_range_sweep`, whose revision stands for all missing keys. Write intents and their index already have a sweep.

**Cost.** One read of a key range every 30 s, and one more for each range that has changed.

**Open.** The `writer` keys stay, two of about 50 bytes for each start. The first is the evidence of a rollback: a server that was absent can name any earlier writer, and a missing key means a lost change.
Deleting it needs a horizon below which such evidence is ignored, and so weakens that check. The second, the marker of a start or election, could be deleted safely if it had its own table. Neither was built.

**Tests.** `FileRangeSweeperTest`, whose `KeysOfStoppedServicesAreDeleted` expects the failure.
