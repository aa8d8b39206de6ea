# A bad sector in deleted data made a rebuild lose fragments

**Found by** an independent model-run test of the storage servers.

**Symptom.** `scrub` passed, and a rebuild then left intact fragments unrestored.

**Cause.** Reads are merged and widened to 512 KiB, and one error failed every record in them.

**Fix.** After a failed disk operation, each record is read again by itself.

**Cost.** A second read after an error.

**Test.** `BadBlockTest.AWidenedReadIgnoresErrorsOutsideItsRecord`
