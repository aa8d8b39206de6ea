# `cat` under `run` overwrote another process's output

**Found by** an independent model-run test of the clients.

**Symptom.** 226 of 2,200 lines of a shared log were lost. Under `ulimit -v`, `cp` got `ENOMEM`.

**Cause.** The library made `copy_file_range` and `sendfile` from a buffer of 32 MiB, `pread`, `pwrite` and `lseek`.

**Fix.** Both are ordinary calls.

**Cost.** A copy is a series of kernel requests, as on the mount alone.

**Test.** `EquivalenceTest.ACopyHasTheResultOfTheSystemCall`
