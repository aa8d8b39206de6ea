# Three reads a second made a rebuild five times as long

**Found by** a model-run test at the limits.

**Symptom.** The rebuild of 1,000 files of 1 MiB took 28 s beside one such reader, and 5 s without.

**Cause.** Only the copies had the exception for a light load. For 500 ms after any request, a coordinator ran an eighth of its passes, and paused for seven times the duration of each.
That duration is mostly round trips, and on an overloaded host also scheduling delays.

**Fix.** The passes of repairs follow the same measurement as the copies (`DiskShareMeter`). They pause only while the coordinator's disk is busy with clients and repairs have their share of its bytes.

| Rebuild, s | Idle | With a reader, before | After |
|---|---|---|---|
| Simulated: 480 small files, round trips of 10 ms | 2.1 | 18.5 | 2.1 |
| The test above, one run on a loaded host | 3.3 | | 4.0 |

**Cost.** Until they have that share, repairs take more CPU time and network traffic from a job. The meter sees neither.
The slow repairs [on an overloaded host](../independent-check-0.5.0.md) and [on 64 machines](../machines-0.5.0.md) fit this cause, but were not measured again.

**Test.** `ShardRebuildTest.RareReadsAtMostHalveTheRateOfARebuildOfSmallFiles`.
