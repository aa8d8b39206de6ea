# One damaged file blocked every later rebuild

**Found by** an independent model-run test of failover.

**Symptom.** With a file that had lost two disks, a killed server stayed `failed-over`, so the next loss made reads of
other files time out.

**Cause.** While a disk is absent, every failed recovery was retried, even for data that had been lost before.

**Fix.** A fragment below its home's damage mark, or one that the home had already found unrecoverable, counts as lost
at once. Other fragments still wait, since the absent disk may have what they need.

**Cost.** None.

**Test.** `DamageMarkTest.DamagedFileDoesNotBlockALaterRebuildOrLoseMoreInIt`
