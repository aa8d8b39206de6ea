# A runbook ran a server as root

**Found by** a model-run test of the runbooks.

**Symptom.** After a return to a replaced host with `server replace`, the index had files of root. With umask 077, the unit never started again.

**Cause.** That command of the runbook, and the example in its help, lacked the `runuser` of "Lost data".

**Fix.** Both have it. The manual's other commands that create files in a data directory already run as the unit's user, or end with a `chown`.

**Test.** The tester's script passed with `runuser`. No test of the repository runs the runbooks.
