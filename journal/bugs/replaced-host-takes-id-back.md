# A replaced host took its id back at the next restart of its replacement

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The old host returned with its unit enabled. During a rolling restart its disk registered as stale, and the current disk was then refused.

**Cause.** Only a process that had run through its replacement was refused. A new one waited for the lease, and systemd restarted it without end.

**Fix.** A disk that has registered before is refused at once while another disk is live at another address. The server then exits with status 3, which the unit does not restart.

**Still open.** A host that boots while its replacement is down is admitted, since it looks like a disk that was mounted late. Refusing both would end the repair of an older disk without an operator.

**Cost.** To go back to the old disk, stop the new server first.

**Test.** `LifecycleTest.AReplacedHostExitsForGoodBesideItsReplacement`. `MembershipTest.AReplacedDiskIsRefusedWhileItsReplacementIsDown` expects the remaining failure.
