# A write that `umount -f` had failed replaced the restart's data

**Found by:** an independent model-run test of the clients.

**Symptom:** A mount was paused during a large `pwrite` and unmounted by force. When it resumed, it replaced 3
to 9 MB that another mount had written since, in half of the rounds.

**Cause:** It took versions for further slices before it noticed the abort.

**Fix:** The mount checks its FUSE connection between receiving a version and using it, as it does for a lock.

**Cost:** One `poll` call for each flow.

**Test:** `Preloaded.AbortedMountTest.AFailedWriteDoesNotContinueWhenItsMountResumes`.
