# `run` in a rootless container dropped every report

**Found by** an independent model-run test of the clients.

**Symptom.** It exited with 0 after `ENOSPC`.

**Cause.** Root is not mapped there, so the reports of a root mount came from an unknown user.

**Fix.** A root mount sends with the credentials of the job's user.

**Cost.** None.

**Test.** `JobTest.AFailedWriteFailsAJobInARootlessContainer`
