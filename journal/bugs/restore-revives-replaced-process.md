# A restore lets a replaced process serve again (open)

**Found by:** the random simulation, in 2 of 9,600 seeds, and an independent model-run review of the change to
that test.

**Symptom:** etcd was restored just after a replacement had registered. The replacement exited, and the old
process, which still ran, served again. No acknowledged write was lost in these runs.

**Cause:** A replacement saves a snapshot only before it serves, so none had its disk id yet.

**Fix:** None yet. The first guess was that the test was wrong, because the runbook stops every server first;
the review showed that it breaks the promise that a replaced process never answers again. The random restore
now waits for a replacement's first snapshot.

**Test:** `RestoreTest.AReplacedProcessDoesNotReturnOnceItsReplacementHasRegistered`, an expected failure.
`AReplacedProcessDoesNotReturnOnceItsReplacementHasServed` shows the same for a replacement that dies just after it
begins to serve, before its peers have saved a snapshot. Whether its writes then survive was not tested.
