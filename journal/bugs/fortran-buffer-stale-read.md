# `run`'s gfortran buffer made a read stale

**Found by** an independent model-run test of the clients.

**Symptom.** The first read of a record returned bytes that another process had overwritten.

**Cause.** `run` raised gfortran's buffer to 4 MiB, so an earlier read had fetched the record.

**Fix.** `run` sets no variable of MPI-IO or gfortran.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `RuntimeTest.RunSetsNoVariableThatChangesIo`
