# With two domains, a replaced disk ended a restore by itself

**Found by** the simulator, in seed 14803 of the restore focus, once in over 14,000 seeds.

**Symptom.** A replaced process still ran, and reported to a restore before the only other server. It got its id back, although its replacement had served.
Without parity, such a disk serves although it lacks acknowledged writes.

**Cause.** One of two domains is half of them, and that domain's report can come from the very disk that the missing report would refuse.

**Attempt.** Requiring snapshots from two domains fixed it, but then a cluster that lost one of its two domains with etcd waited for an operator, and 21 of 1,188
seeds failed. The report of a surviving domain looks the same as that of a replaced one. The attempt was undone.

**Fix.** The same rule again, since the system cannot tell the two apart. The simulated operator had never done the runbook's step for a lost disk, `server replace --accept-data-loss`.
It now does, but only with two domains, for an empty disk, and once the restore has waited for three leases. 1,500 seeds of the restore focus pass.

**Cost.** A cluster of two domains that loses one of them together with etcd serves nothing until that domain's servers have started on empty disks.

**A related case.** A replacement that dies before any server has saved its registration leaves no trace outside etcd and its own disk, so no restore without it can know of it.
It has not served, so the old disk lacks no write. `RestoreTest.AReplacedProcessDoesNotReturnIfItsReplacementDiedBeforeItServed` expects that failure.

**Test.** `RestoreTest.AReplacedDiskDoesNotEndTheRestoreOfTwoDomains` and `TheRestoreOfTwoDomainsEndsOnceTheLossOfOneIsAccepted`.
