# Open: SQLite in WAL mode loses commits if it restarts before a killed mount's locks expire

**Found by:** an independent model-run test of the clients.

**Symptom:** SQLite was killed with its mount, and restarted at once on a new one. 20 of 40 committed rows were lost. A restart after 16 s kept all.

**Cause:** The latest stores in the mapped `-shm` index die with the mount. SQLite rebuilds that index only if no other process has a lock on it, and the dead mount's lock lasts for about 12 s.

| Option | Why it was not built |
|---|---|
| Report a conflict only after the holder's next renewal | Each conflict with a live mount would block `F_GETLK` and `F_SETLK` for up to 2 s, and one with a paused mount for a lease. |
| A new mount closes the sessions of its host's exited mounts | It can list only expired sessions without a new message, and a restart on another host would remain. |

**Test:** `tests/known_issues/sqlite_trusts_index_of_killed_mount.py` expects the failure.
