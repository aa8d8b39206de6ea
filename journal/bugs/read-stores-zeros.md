# A read under `run` briefly stored zeros in its buffer

**Found by** an independent model-run test of the clients.

**Symptom.** Two threads that read one range into one buffer saw zeros in 91 of 2,000 reads.

**Cause.** The library tested each page of the buffer by having the kernel store a zero in it.

**Fix.** The kernel stores the file's byte.

**Cost.** None.

**Test.** `EquivalenceTest.AReadStoresOnlyTheBytesOfTheFile`
