# `rewrite_remaining_bytes` reached 0 before the end

**Found by** a benchmark of [restarts](../restart-layout.md#why-64-machines-gave-26).

**Symptom.** It reported the end early in 17 of 18 runs.

**Cause.** It was 0 whenever the disk did not seem to need large reads, and the rewrite's own load can change that
estimate.

**Fix.** A running pass always counts.

**Cost.** None. The estimate itself is unchanged.

**Test.** `LayoutOptimizerTest.TheRemainingSizeOutlastsAFallOfTheEstimatedBandwidth`
