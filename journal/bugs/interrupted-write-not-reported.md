# `run` exited with 0 after a write had failed with `EINTR`

**Found by** an independent model-run test of the clients.

**Symptom.** A handled SIGTERM during a stall left 1 to 4 MiB missing.

**Cause.** Each operation reported its own failure, and an interrupt destroyed the operation.

**Fix.** The code that sends the reply reports the failure, for every I/O request.

**Cost.** None.

**Test.** `JobTest.AnInterruptedWriteFailsTheJob`
