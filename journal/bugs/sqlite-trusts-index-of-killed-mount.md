# SQLite in WAL mode lost commits if it restarted before a killed mount's locks expired

**Found by:** an independent model-run test of the clients.

**Symptom:** SQLite was killed with its mount, and restarted at once on a new one. 20 of 40 committed rows were lost. A restart after 16 s kept all.

**Cause:** The latest stores in the mapped `-shm` index die with the mount. SQLite rebuilds that index only if no other process has a lock on it, and the dead mount's lock lasts for about 12 s.

**Fix:** If their caller has no lock on the file, `F_GETLK` and `F_SETLK` report another mount's shared lock only after its next renewal. Otherwise they wait until it expires.
The service marks an unconfirmed conflict with `session` 0. An older mount takes that for an ordinary conflict, and an older service never sends it, so the wire version stays.

| Other option | Why it was not built |
|---|---|
| Confirm every conflict | An exclusive lock only says "busy", and SQLite's lock upgrades would each wait for up to 2 s. |
| Wait only if the renewal is overdue | A restart within 2 s would still lose commits. |
| A new mount closes the sessions of its host's exited mounts | It can list only expired sessions without a new message, and a restart on another host would remain. |

**Still open:** A renewal that the mount sent before its death confirms its locks if it takes effect only during the restart's call. `flock` confirms no conflict.

**Cost:** Such a conflict takes up to 2 s to report, or 2 s more if the renewal falls between two requests. With a dead or paused holder the call waits for up to 12 s.

**Test:** `LockTest.ASharedLockOfAKilledMountIsNoConflict` and `SessionTest.OnlyARenewalConfirmsASharedLockToAnOwnerWithoutLocks`.
`SessionTest.ADelayedRenewalDoesNotConfirmTheLockOfAStoppedHolder` expects the open failure.
