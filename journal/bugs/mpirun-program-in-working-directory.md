# `run -- mpirun model` did not find a program in the working directory

**Found by** an independent model-run test of the clients.

**Symptom.** Exit status 127.

**Cause.** `mpirun` passes only the name to each rank's `run`, which searched only `PATH`.

**Fix.** A rank's `run` searches like `mpirun`.

**Cost.** None.

**Test.** `MpiTest.RunKeepsTheMpiIoComponentAndTheProgramSearchOfMpirun`
