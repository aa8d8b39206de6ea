# Appends failed after an outage longer than a lease

**Found by:** an independent model-run check of a recorded history.

**Symptom:** 7 of 12 appending processes got `EIO` or `ENOLCK` after a restart of the cluster, while other
writes waited and succeeded.

**Cause:** The loss of the internal append lock was returned to a caller that had taken no lock.

**Fix:** An append that has stored nothing takes the lock again. One that [has its
versions](append-undoes-truncate.md) cannot replace the next holder's data, so it continues. It fails only if
its lock was lost and another host has announced the same range.

**Test:** `AppendOrderTest.AnAppendOutlastsTheLeaseOfItsMount`.
