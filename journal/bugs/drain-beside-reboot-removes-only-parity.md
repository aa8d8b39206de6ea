# A drain beside a rebooting server removed the only parity of corrupt data

**Found by** an independent model-run test of [an earlier fix](drain-removes-only-copy.md).

**Symptom.** The drain of a rebuilt server succeeded while the home of a corrupt fragment was down. The fragment then gave `EIO` for good.

**Cause.** The scrub that looks for such data left out the servers that lack their disks.

**Fix.** The drain fails if another domain lacks a disk, or a server restarts during that scrub.

**Cost.** A rebuilt server cannot be drained until the others are back or rebuilt.

**Test.** `DamageTest.ADrainKeepsARebuiltServerWhileAnotherCannotBeScrubbed`
