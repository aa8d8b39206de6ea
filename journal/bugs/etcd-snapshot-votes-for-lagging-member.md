# An etcd member on a snapshot voted for a lagging member

**Found by** reading the startup check, then reproduced on real processes.

**Symptom.** Member 1 came back on a disk snapshot, and started because the running member 0 was current. Member 0 then died
before the election, and members 1 and 2 formed a majority without an acknowledged `mkdir`. Every call failed with `etcd was rolled back`.

**Cause.** The check proved that one peer was current, but etcd gives its vote to any peer whose log is not shorter than its own.

**Fix.** A member that relies on a peer's log first runs etcd as a child, on Unix sockets and without certificates, so that it
can connect to nobody. A proxy on the peer port forwards only the connections of that peer. Once the log reaches the peer's, the child
is killed and etcd starts normally. If the peer is silent for 7 s, the check starts again. The end of a log now counts a received
database only after the record that commits it, as etcd does.

| Rejected option | Reason |
|---|---|
| Wait for the third member | After a power loss one follower usually lags, so the loss of one host would need an operator. |
| Answer the vote request in the check, then start etcd | Another member can still ask before the first heartbeat. |
| Block the third member with `HTTPS_PROXY` | Go ignores it for loopback addresses. |

**Cost.** A member that lags while there is no majority starts etcd twice.

**Tests.** `EtcdMemberTest.ASnapshotThatReliesOnAPeerDoesNotVoteForAnother`, which fails without the fix, and
`AMemberFarBehindCatchesUpFromTheOnlyOtherMember`.
