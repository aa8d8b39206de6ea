# `run` exited with 0 after a stopping mount had failed a `rename`

**Found by:** an independent model-run test of the clients.

**Symptom:** The mount got SIGTERM during a gfortran job's `rename` of its closed checkpoint. The call gave `EIO`, which the program ignored. `umount -f` had the same effect.

**Cause:** A stopping mount failed only the jobs with an open file, and destroyed its pending requests without a report.

**Fix:** A mount that stops while it is still mounted, or with a pending call, fails every job that has used it, as a killed one does. It first connects to the job of each such call.
Release 0.4.0 still missed the calls after a `umount -f`. Now [every unmount](../calls-on-dead-mounts.md) fails those jobs.

**Cost:** A job that no longer needs the mount exits with 74 if a signal stops that mount.

**Test:** `JobTest.ASignalThatStopsTheMountFailsAJobWithoutAnOpenFile` and `AForcedUnmountFailsAJobWithACallInProgress`.
`DeadMountTest.AForcedUnmountFailsAJobWithoutAnOpenFile` covers the later calls.
