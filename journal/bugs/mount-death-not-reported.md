# `run` exited with 0 after its mount had died

**Found by** an independent model-run test of the clients.

**Symptom.** A gfortran program lost its whole checkpoint.

**Cause.** Only some calls of the library reported a dead mount, and no report counted as success.

**Fix.** The mount [connects to `run`](../job-identity.md) before the job's first call, and must confirm the end of the job.
[Calls that it never serves](../calls-on-dead-mounts.md) are reported too.

**Cost.** `run` waits for a paused mount that its job has used. The death of such a mount fails the job even between two
checkpoints.

**Test.** `JobTest.TheDeathOfAMountFailsOnlyTheJobsThatUseIt`
