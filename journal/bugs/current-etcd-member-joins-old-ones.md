# The only current etcd member joined rolled-back ones that had no majority

**Found by** reading the start-up check, and reproduced with real members.

**Symptom.** Two members ran on old disks, and the services had reported the rollback. One of them hung. The third member then started, and its newer log was overwritten.

**Cause.** It read the report only through a serving majority. That also held before the [6 s path](lagging-etcd-member-never-starts.md).

**Fix.** Before a start without such a majority, it reads the local copy of each running member.

**Second fix.** A member that has not served since its own start answers no read. So the services add the last entry of the rolled-back log to the position that they announce, and the
servers save it until the next change. A member waits beside a peer whose log reaches that entry, unless its own does so in the same term. Announcing the report's time instead would also refuse the current disks when they return.

The test of that failed whenever the current members had held one election: the old ones then elected a leader in the same term, and Raft takes entries of equal term and index for equal.
The services therefore move the old members' leadership once in that case, and a member also waits beside a shorter log that ends in the rolled-back term.

**Cost.** Up to 3 s for each running member that does not answer. A lagging member beside a majority that does not serve waits for a service and a server.

**Tests.** `EtcdMemberTest.TheCurrentMemberIsKept*`.
