# A lock call that failed with `EINTR` took effect later

**Found by:** an independent model-run test of the mount.

**Symptom:** With the metadata service paused, a handled SIGINT ended a lock call. A failed acquisition then
kept other mounts out, and a failed downgrade let them in while the program relied on its exclusive lock.

**Cause:** A session repeats a lock request until it has an answer, and nothing dealt with an answer that no
call waited for.

**Fix:** The mount records the mode of each range. After a failed acquisition it sets the range back to its
recorded modes, under a mutex that keeps another thread's later lock from being undone. An unlock or a
downgrade cannot be taken back, so only a fatal signal ends it; after a timeout the holder counts as having
lost its locks.

**Cost:** A handled SIGTERM does not end an unlock or a downgrade during an outage of the metadata service.

**Test:** `InterruptedLockTest.*`.
