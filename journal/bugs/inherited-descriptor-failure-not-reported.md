# `run` exited with 0 after a buffered write to its output had failed

**Found by** an independent model-run test of the clients.

**Symptom.** None of 7,000 bytes were stored.

**Cause.** The failure appeared in the close at exit, when the process has no environment.

**Fix.** The mount [finds a job among the caller's ancestors](../job-identity.md).

**Cost.** None.

**Test.** `BufferedJobTest.AFailedBufferedWriteToAnInheritedDescriptorFailsTheJob`
