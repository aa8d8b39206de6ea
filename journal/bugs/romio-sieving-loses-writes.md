# MPI-IO under `run` lost another rank's write

**Found by** an independent model-run test of the clients.

**Symptom.** With one strided and one contiguous writer, 9 of 10 jobs lost a block and exited with 0.

**Cause.** `run` selected ROMIO, whose data sieving rewrites gaps while its contiguous writes take no lock.

**Fix.** `run` sets no variable of MPI-IO or gfortran. That includes the one which made OMPIO's collective writes sieve.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `RuntimeTest.RunSetsNoVariableThatChangesIo`
