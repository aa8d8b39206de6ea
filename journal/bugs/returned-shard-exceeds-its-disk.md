# A shard that outgrew its absent disk kept repairs from ending (partly open)

**Found by** an independent model-run test of the core.

**Symptom.** During a failover, a shard got more data than its disk holds. After the return, its server stayed `rebuilding`, and so did another one whose disk was replaced.
A third server then did not fail over. Reads were right.

**Cause.** Nothing limits the writes of an acting owner to the capacity of the absent disk. Once the home was back, a pass built parity only for fragments that were at their home, and was repeated while one lacked room there.

**Fix.** The pass of a repair treats such a fragment like one of an acting owner. It verifies the delegate's copy, has a lost copy stored again, and keeps the rest of its group out of the domains of the home and the delegate.
The repair ends only after that. Other passes are unchanged, and the home pulls the data back when it has room.

**Cost.** One more read of each such fragment in a repair. No format changes.

**Open.** A home cannot move a fragment to another delegate, or choose one for a fragment that has none. So the rebuild of a delegate that stays away waits until the home has room.
From reading the code, so does a repair if the delegate is full too, or if an empty disk has no room for the data without a delegate.
A later independent test found that the repair also waits for room if the excess is in a striped file of small unaligned writes. The server stays `rebuilding`.
The probable cause is that a pass does not know the delegate of a member outside its window, so `RestoreAtDelegates` skips it. No fix was tried.

**Tests.** `OversizedShardTest`. `KnownOversizedShardIssueTest.RebuildOfAnAbsentDelegateEnds` is an expected failure.
