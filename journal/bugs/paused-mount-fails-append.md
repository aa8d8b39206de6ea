# An append fails if its mount is paused for longer than a lease

**Found by** an independent check of release 0.5.0. It is not fixed.

**Cause.** The mount loses the lock of its append while the data is on its way. Another host takes the lock, finds the range free, and announces its own append there, with higher versions.
The first mount learns only of that announcement, and returns `EIO`.

**Options**, from reading; none was built.

| Option | Why not |
|---|---|
| Repeat the append | The other host may have failed or written less, so the record, or its end, could appear twice. |
| Read the range, and succeed if it has the record | Two hosts' equal records would count as one. |

**Test.** `tests/known_issues/paused_mount_fails_append.py` expects the failure.
