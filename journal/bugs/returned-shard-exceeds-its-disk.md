# A shard that outgrew its absent disk kept repairs from ending (partly open)

**Found by** an independent model-run test of the core.

**Symptom.** During a failover, a shard got more data than its disk holds. After the return, its server stayed `rebuilding`, and so did another one whose disk was replaced.
A third server then did not fail over. Reads were right.

**Cause.** Nothing limits the writes of an acting owner to the capacity of the absent disk. Once the home was back, a pass built parity only for fragments that were at their home, and was repeated while one lacked room there.

**Fix.** The pass of a repair treats such a fragment like one of an acting owner. It verifies the delegate's copy, has a lost copy stored again, and keeps the rest of its group out of the domains of the home and the delegate.
The repair ends only after that. Other passes are unchanged, and the home pulls the data back when it has room.

**Cost.** One more read of each such fragment in a repair. No format changes.

**A second fix.** A home could not move a fragment to another delegate, so the rebuild of a delegate that stayed away waited until the home had room.
The pass now sends the home the request that an acting owner gets, also if the delegate is full. A home releases no copy while its entry is a location, and a location never replaces stored data
(`specs/delegate_change.pml`). A home of release 0.5.0 refuses the request, and the rebuild waits as before.

**Open.** From reading the code, a repair still waits if an empty disk has no room for data that has no delegate.
An independent test found that the repair also waits for room if the excess is in a striped file of small unaligned writes. `RepairEndsAfterSmallUnalignedWrites` did not reproduce that, before or after the second fix.

**Tests.** `OversizedShardTest`, with `RebuildOfAnAbsentDelegateEnds` for the second fix. `WaitingFileDoesNotDelayTheRebuildOfLaterFiles` relied on the wait, and now uses a damaged file instead.
