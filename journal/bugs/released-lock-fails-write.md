# A write failed because another process had released its lock

**Found by:** an independent model-run attempt to break the mount's fixes.

**Symptom:** A write waited 30 s for a paused server, while another process of its host released an exclusive
`flock`. It got `EIO`. It was a regression.

**Cause:** [That lock fenced the write](inherited-flock-not-fenced.md), and the mount closed its session as
idle.

**Fix:** A session is not idle while a change of a file is running or buffered.

**Cost:** A mount that keeps writing keeps renewing an unused session.

**Test:** `DelayedReleaseTest.AWaitingWriteOutlastsTheReleaseOfTheLockThatFencesIt`.
