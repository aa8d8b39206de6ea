# Two mounts held one lock after `accept-restore`

**Found by** an independent model-run test of the metadata service. A mount had locked a file after the backup. Another mount got
the same lock, and both could write.

**Cause.** The session was in the backup, so it was renewed without its lock.

**Fix.** A session from before the accepted restore cannot be renewed, and no lock is granted until its lease has run out.

**Cost.** Running mounts lose all their locks at `accept-restore`.

**Test.** `RollbackTest.TheHolderOfALockThatTheBackupLacksLosesItsSessionFirst`.
