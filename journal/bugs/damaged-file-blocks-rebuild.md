# One damaged file blocked every later rebuild

**Found by** an independent model-run test of failover.

**Symptom.** With a file that had lost two disks, a killed server stayed `failed-over`, so the next loss made reads of
other files time out.

**Cause.** While a disk is absent, every failed recovery was retried, even for data that had been lost before.

**Fix.** A fragment counts as lost at once if it is below its home's damage mark, if the home had already found it
unrecoverable, or if it has a placeholder. The passes after a `scrub` give lost fragments one. Other fragments still
wait, since the absent disk may have what they need.

**Cost.** A placeholder is as large as its fragment.

**Test.** `DamageMarkTest.DamagedFileDoesNotBlockALaterRebuildOrLoseMoreInIt`,
`DamageMarkTest.DataThatAScrubHasFoundLostDoesNotBlockTheRebuildOfItsHome`
