# Short stalls of etcd kept leases from expiring

**Found by:** an independent model-run test of the metadata service.

**Symptom:** With a stall of 1.6 s every 9 s, a killed server did not fail over in 60 s, and a dead mount kept
its lock.

**Cause:** After a gap above 1.5 s between two polls, `LeaseTracker` forgot all observations.

**Fix:** The tracker adds up each lease's idle time and leaves a gap out. Consecutive gaps count one poll
interval each, so that leases also expire while every poll is slow. The same case now fails over in 15 s.

**Cost:** After an outage, a holder has the rest of its lease to renew, not a whole one.

**Test:** `SessionTest.RepeatedOutagesOfTheStoreOnlyPauseALease`.
