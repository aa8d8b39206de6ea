# `MPI_File_iwrite_all` crashed under `run`

**Found by** an independent model-run test of the clients.

**Symptom.** SIGSEGV and an empty file.

**Cause.** `run` selected the ROMIO component of Open MPI 4.1.4, which crashes in that call.

**Fix.** `run` sets no variable of MPI-IO or gfortran.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `MpiTest.RunKeepsTheMpiIoComponentAndTheProgramSearchOfMpirun`
