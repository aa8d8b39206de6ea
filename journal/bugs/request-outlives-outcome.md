# A resumed metadata service applied completed calls again

**Found by:** an independent model-run test of the metadata service.

**Symptom:** After a pause of 250 s, a file that had been created and removed was back, and a `mkdir` that had
failed was applied.

**Cause:** The first copy of a hedged request waited in the paused service's socket. Its stored outcome
expired after 3 to 4 minutes, and the request itself never did.

**Fix:** Each mutation carries an epoch, the revision of one etcd key, and its transaction compares that key.
The transaction that deletes an outcome of the current epoch also starts a new epoch. A live client then gets
a refusal, fetches the epoch and repeats the request under the same id.

An expiry time in the request was rejected: it needs synchronized clocks, and a service can pause between its
check and its commit.

**Cost:** Two more round trips for a client's first mutation after a change of the epoch, which happens at
most every 3 minutes. The wire format changes.

**Test:** `RetryTest.CopyThatOutlivesItsOutcomeIsRefused`.
