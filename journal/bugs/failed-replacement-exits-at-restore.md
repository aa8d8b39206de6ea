# A replacement that missed a restore exited as replaced

**Found by:** the simulator, in seed 3772.

**Symptom:** A server on a new disk registered 0.7 s before a restore of etcd, and was then out of action until
the restore had ended. It exited with "server=0 was replaced by the process at" its own address.

**Cause:** Neither the backup nor a snapshot had its registration, so the record named the earlier disk. A running
process whose disk differs from the record counted as replaced, whichever disk was the later one.

**Fix:** The restore keeps the last incarnation of each recorded disk. A disk with a later one registers as a
replacement again. A replaced disk always has an earlier one, so its process still exits.

**Cost:** One more read in each registration.

**Test:** `RestoreTest.AReplacementThatMissesTheRestoreRegistersAgain`.
