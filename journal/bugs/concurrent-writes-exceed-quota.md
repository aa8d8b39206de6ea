# Concurrent writes on one host exceeded the quota

**Found by** an independent model-run test of the metadata service.

**Symptom.** Under a quota of 40 MiB, 12 concurrent writes of 32 MiB stored 136 to 162 MiB.

**Cause.** A new count replaced all earlier charges, also those of writes in flight, which it lacked. Concurrent appends to one file also shared one charge.

**Fix.** A charge is a reservation that lasts until its write is durable or has failed, also in the write-behind buffer. Only a count that starts
after that replaces it. A call that is over the limit only with such charges counts again for up to 3 s, since the count may have them twice. Each append is charged in full.

**Cost.** `EDQUOT` can take 3 s longer while other writes are in flight.

**Test.** `SiteTest.UnfinishedWritesCountForTheQuota`.
