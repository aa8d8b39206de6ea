# MPI-IO under `run` could not open a name with a colon

**Found by** an independent model-run test of the clients.

**Symptom.** WRF's restart names gave `MPI_ERR_NO_SUCH_FILE`.

**Cause.** `run` selected ROMIO, which takes the text before a colon for a file system type.

**Fix.** `run` sets no variable of MPI-IO or gfortran.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `MpiTest.RunKeepsTheMpiIoComponentAndTheProgramSearchOfMpirun`
