# `run` exited with 0 after a stopping mount had failed a `rename`

**Found by:** an independent model-run test of the clients.

**Symptom:** The mount got SIGTERM during a gfortran job's `rename` of its closed checkpoint. The call gave `EIO`, which the program ignored. `umount -f` had the same effect.

**Cause:** A stopping mount failed only the jobs with an open file, and destroyed its pending requests without a report.

**Fix:** A mount that stops while it is still mounted, or with a pending call, fails every job that has used it, as a killed one does. It first connects to the job of each such call.
An ordinary unmount succeeds only without calls in progress, and fails no job.

**Still unreported:** calls that no shard is serving at a `umount -f`, or that follow it, if the job has no open file. The mount cannot tell that from an ordinary unmount.

**Cost:** A job that no longer needs the mount exits with 74 if a signal stops that mount.

**Test:** `JobTest.ASignalThatStopsTheMountFailsAJobWithoutAnOpenFile` and `AForcedUnmountFailsAJobWithACallInProgress`.
`tests/known_issues/run_misses_call_after_forced_unmount.py` expects the unreported call.
