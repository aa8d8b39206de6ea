# A slow disk made all calls arrive in waves

**Found by** `StragglerTest.SlowDiskKeepsItsShareAndRecovers`, whose seed began to fail after unrelated changes. On 0.5.0, 1 of 16 seeds fails that test too.

**Symptom.** For about 4 s after a disk had been found slow, all 48 clients completed one call a second, together. The checkpoint ran at 61% of its healthy rate instead of 85%.

**Cause (inferred).** The slow server admitted flows up to its peers' delay, which a wave of calls raises. Every handoff's location record then waited for that long commit, so the calls ended together and formed the next wave.

**Fix.** A slow disk admits a flow only while its backlog is at most a third of the limit.

| Rule | Seeds | Below 75% of the healthy rate | Another assertion fails |
|---|--:|--:|--:|
| Before | 72 | 6 | 1 or more |
| Half of the limit, including the new flow | 36 | 1 | 35: the disk keeps almost nothing |
| Backlog at most half of the limit | 36 | 3 | 1 or more |
| **At most a third** | 72 | 0, and the worst has 80% | 3 |
| At most a quarter | 16 | 0 | 2 |
| At most a tenth | 16 | 0 | 16 |

The fraction was chosen on seeds 1 to 36. Seeds 37 to 72 were new: two of them failed before, and none does now. It was not measured on real disks.

**Tests.** That test, unchanged. `StragglerDetectorTest.SlowServerKeepsWhatItCanServeWithinThePeersDelay` expected an admission at three quarters of the limit, and now checks both rules.
