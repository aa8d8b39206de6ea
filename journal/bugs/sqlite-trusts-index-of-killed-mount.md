# SQLite in WAL mode lost commits if it restarted before a killed mount's locks expired

**Found by:** an independent model-run test of the clients.

**Symptom:** SQLite was killed with its mount, and restarted at once on a new one. 20 of 40 committed rows were lost. A restart after 16 s kept all.

**Cause:** The latest stores in the mapped `-shm` index die with the mount. SQLite rebuilds that index only if no other process has a lock on it, and the dead mount's lock lasts for about 12 s.

**Fix:** If their caller has no lock on the file, `F_GETLK` and `F_SETLK` report another mount's shared lock only once that mount has answered a probe. Otherwise they wait until the lock expires.
The query writes a key in etcd. The reply to the holder's next renewal has that key's revision, and the holder at once repeats it in another renewal (`specs/session_probe.pml`).

| Other option | Why it was not built |
|---|---|
| Take any renewal during the query as proof, as 0.4.0 did | A renewal that the mount had sent before its death could arrive then, and the commits were lost again. |
| Wait for two renewals | Retries can leave any number in flight. Chaining them doubles the wait. |
| Confirm every conflict | An exclusive lock only says "busy", and SQLite's lock upgrades would each wait for up to 2 s. |
| Wait only if the renewal is overdue | A restart within 2 s would still lose commits. |
| A new mount closes the sessions of its host's exited mounts | It can list only expired sessions without a new message, and a restart on another host would remain. |

`flock` confirms no conflict: a refusal says only that the lock is taken. A holder can also die just after its answer, as on one host.

**Cost, counted:** Such a conflict takes up to 2 s to report, and two more etcd transactions. With a dead or paused holder the call waits for up to 12 s.
Each renewal reads one more key in the same request, or two once its session has been probed.

**Test:** `LockTest.ASharedLockOfAKilledMountIsNoConflict` and `SessionTest.OnlyARenewalConfirmsASharedLockToAnOwnerWithoutLocks`.
`SessionTest.ADelayedRenewalDoesNotConfirmTheLockOfAStoppedHolder` covers the delayed renewal.
