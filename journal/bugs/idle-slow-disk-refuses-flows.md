# An idle slow disk refused every flow for seconds

**Found by** `StragglerTest.SlowDiskKeepsItsShareAndRecovers/None`, which failed for 4 of 30 seeds after [a change of the order](../order-of-waiters.md). [Some seeds failed before](slow-disk-makes-calls-arrive-in-waves.md).

**Cause.** One flow took 158 ms on that disk, and the peers' delay, a sample of queues that come in waves, was often 150 ms. The disk then served only trials.
But a handoff costs the peers' delay and then a commit on the slow disk, for its location record.

**Fix.** An idle disk admits a flow of up to twice the limit. None of 64 seeds fails without parity, and none of 40 with it. The checkpoint keeps 80 to 90% of its rate; it kept 81 to 92% before.
The margin is one flow: the worst seeds keep 112 KiB where the test needs 102. A half-life of 2 s for the peers' delay did as well on 24 seeds, but gave one ratio of 79%. Neither was measured on real disks.

**Test.** `StragglerDetectorTest.IdleSlowDiskKeepsAFlowOfUpToTwiceThePeersDelay`.
