# A server exited as superseded after a restore

**Found by:** the random simulation, in 1 of 9,600 seeds.

**Symptom:** etcd was restored between a server's registration and its first heartbeat. The server exited,
superseded by a lower incarnation.

**Cause:** Its witness did not include the registration yet, and any differing incarnation counted as a
successor's.

**Fix:** A heartbeat above the stored incarnation makes the server register again, as after an accepted
restore.

**Test:** `RollbackTest.AServerWhoseRegistrationWasLostIsToldToRegisterAgain`.
