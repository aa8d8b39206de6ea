# `cluster up` stored a capacity with which no server started

**Found by** an independent model-run test of the tools. 32 MiB was accepted for a cluster that was created with 600 MiB.

**Cause.** The value was checked against the segment size of a new log, and the server checks it against that of its own.

**Fix.** The command reads each server's segment size from its superblock.

**Test.** `LifecycleTest.UpRefusesACapacityThatIsTooSmallForTheExistingLogs`.
