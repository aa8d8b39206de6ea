# `etcd backup` deleted the snapshot that it had just saved

**Found by:** a model-run test with libfaketime.

**Symptom:** After eight backups with a fast clock, the next one printed "Snapshot saved", deleted it and exited with 0.

**Cause:** The rotation keeps the last names, and a name held the clock's time.

**Fix:** A name's time exceeds those of all present names. Sparing only the new snapshot was rejected: each backup would
still replace the one before it, and an operator who takes the last name would restore an old state.

**Cost:** One more listing of the directory. Names are ahead of the clock until it catches up.

**Test:** `LifecycleTest.ABackupSortsAfterThoseFromAFastClock`.
