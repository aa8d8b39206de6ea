# A running mount waited after a return to the release before

**Found** in the list of known issues, and shown with the programs of release 0.5.0.

**Symptom.** A backup from before `upgrade-format` was restored, and the services of 0.5.0 were started. The next `stat` on a newer mount gave `EIO` after its timeout.

**Cause.** The mount still knew format version 9 as active. The old service closes the connection at an unknown message, and the call repeated that message.

**Fix.** After a lost connection, a call of a later format version first asks that service for the active one, and fails with `EPROTONOSUPPORT` if it is too low. A lookup then uses the older message, as removals already did.
An expiry of the known version would not help a call that began during the outage.

**Cost.** One more round trip for such a call after a failed connection.

**Tests.** `FormatGateTest.AServiceOfTheReleaseBeforeFailsALaterMessageAtOnce`. The mount's fallback needs the old release, so it was checked only by hand.
