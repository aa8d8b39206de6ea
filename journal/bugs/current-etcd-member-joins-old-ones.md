# The only current etcd member joined rolled-back ones that had no majority

**Found by** reading the start-up check, and reproduced with real members.

**Symptom.** Two members ran on old disks, and the services had reported the rollback. One of them hung. The third member then started, and its newer log was overwritten.

**Cause.** It read the report only through a serving majority. That also held before the [6 s path](lagging-etcd-member-never-starts.md).

**Fix.** Before a start without such a majority, it reads the local copy of each running member.

**Still open.** A member that has not served since its own start answers no read, so the check misses a report after a restart of the old members. The services still report the rollback.

**Cost.** Up to 3 s for each running member that does not answer.

**Test.** `EtcdMemberTest.TheCurrentMemberIsKeptIfTheOldOnesHaveLostTheirMajority`. `TheCurrentMemberIsKeptBesideARestartedOldOne` expects the remaining failure.
