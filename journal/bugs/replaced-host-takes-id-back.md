# A replaced host took its id back at the next restart of its replacement

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The old host returned with its unit enabled. During a rolling restart its disk registered as stale, and the current disk was then refused.

**Cause.** Only a process that had run through its replacement was refused. A new one waited for the lease, and systemd restarted it without end.

**Fix.** A disk that has registered before is refused at once while another disk is live at another address. The server then exits with status 3, which the unit does not restart.

**Second fix.** A host that booted while its replacement was down was still admitted, since it looked like a disk that was mounted late. But that disk returns on the host of the empty one, so an earlier disk from another host is now refused too.
An acting owner overwrites the recorded address, so the record's `lock_identity`, which it does not need, keeps the disk's address. A new field was rejected: after the restore of an older backup, the services of 0.5.0 could not decode the servers' snapshots.

**Cost.** To go back to the old disk, stop the new server and run `server replace`. A disk that was mounted late needs that too, if its host's address has changed meanwhile.

**Still open.** The old host is admitted if a service of 0.5.0 has registered the acting owner, or if a restore of etcd has lost the registration of a replacement that had never served.

**Tests.** `LifecycleTest.AReplacedHostExitsForGoodBesideItsReplacement` and `OnlyTheOperatorReturnsAnIdToAReplacedHostAfterAFailover`; `MembershipTest.AReplacedDiskIsRefusedWhileItsReplacementIsDown` and `ADiskThatWasMountedLateTakesItsIdBackFromAnEmptyOne`.
