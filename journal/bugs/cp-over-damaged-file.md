# `cp` over a damaged file made it root's

**Found by:** an independent model-run test of the command-line tools.

**Symptom:** Restoring a file whose size was lost changed it from 1234:2345 with mode 0664 to 0:0 with mode
0600.

**Cause:** `cp` examined the target with a call that also needs the size, and dropped its error.

**Fix:** It looks the target up without the size, and any error but `ENOENT` fails the copy. The check of a
symbolic link's owner had the same needless dependency.

**Test:** `DamageTest.ACopyOverAFileWithoutASizeKeepsItsOwnerAndMode`.
