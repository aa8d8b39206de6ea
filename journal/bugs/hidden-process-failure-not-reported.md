# `run` exited with 0 if the mount could not inspect the process

**Found by** two independent model-run tests.

**Symptom.** `ENOSPC` went unreported with a mount in its own PID namespace. So did failures of a program that was not
dumpable or had changed its title.

**Cause.** The mount could not read the job's id from the environment.

**Fix.** The mount [finds a job among the caller's ancestors](../job-identity.md). If it cannot see the caller, it asks the
user's jobs which of them has the file open.

**Cost.** `run` refuses to start beside a mount in a container with which it shares neither the PID nor the network
namespace.

**Test.** `JobTest.AMountInAnotherPidNamespaceFailsOnlyTheJobOfAFailedWrite` and
`AnOrphanWithoutAnEnvironmentBelongsToTheJob`
