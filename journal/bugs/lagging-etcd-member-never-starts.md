# A restarted etcd member never started beside a hung or partitioned one

**Found by** an independent model-run test of the core.

**Symptom.** One member rebooted and missed an entry. Meanwhile the other two lost their link, or the disk of one hung. The first waited for as long as that
lasted, and so did every call, although two intact members reached each other.

**Cause.** While a majority answered HTTP requests, a member that lagged would only join a serving cluster. It also waited for a vote request from each running member.

**Fix.** If they have not served after 6 s, it receives the longest log, as it does when they restart too. A member that has asked for no vote counts as absent, provided that those
with known logs form a majority. The longest log must then reach the committed position.

**Cost.** None measured. The 6 s keep an ordinary start from fetching a log during an election.

**Tests.** `EtcdMemberTest.AMemberThatLagsCatchesUpBesideAHungMember` and `ASnapshotWaitsForAHungMemberWithTheOnlyCurrentLog`. The partition was checked only with the finder's script.
