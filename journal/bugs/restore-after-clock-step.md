# A restore after a backward clock step lost a file and made new files unwritable

**Found by:** a model-run test with libfaketime.

**Symptom:** The metadata service's clock was an hour fast for a while. After a restore, writes to new files gave `ESTALE`,
and the servers deleted a file that a newer backup had.

**Cause:** File ids followed the clock, and a restore continued from the clock, which was below the servers' watermarks.
The generation came from the clock too, so a second restore could get a lower one than the first.

**Fix:** Ids and permission versions are counters. A restore continues them from its generation, which the backup and the
servers' reports bound from below. See [the wall clock](../wall-clock.md).

**Cost:** A restore of a backup that lacks an earlier restore waits up to 1.1 leases longer (counted).

**Tests:** `RestoreTest.FileIdsAndGenerationsRiseAlthoughTheClockStepsBack` and
`RestoreTest.NewFilesAreAboveAWatermarkFromATimeWithAFastClock`.
