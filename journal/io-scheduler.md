# One scheduler for each disk

## Problem

Three controllers (commit pacer, zero fill, prefetch trials) each guessed the disk's limits from their own trials. They
disturbed each other, and one workload gave 166 to 316 MiB/s. On 64 machines, a limit that appeared after the start left a
restart at 27% of raw. This entry replaces the policies of [batch-policy.md](batch-policy.md) and
[read-prefetch.md](read-prefetch.md); their mechanisms (the commit rule, zeros, spanning gaps) remain.

## Finding the limits

| Option | Result |
|---|---|
| Infer both from the load | A saturated disk does not show which limit binds. Finding out is a trial again. |
| Measure both at the start | A bandwidth test needs written data, and 60 MiB or more from each of up to 1,000 local servers. It misses a later limit. |
| **Probe the operations; take the bandwidth from samples that are saturated below that rate** | Chosen. At most 4 MiB and 0.4 s, and within 2% on the quota model for every seed. |

The probe counts completions in a fixed 300 ms after the first 50 ms, which is a whole number of a quota's periods at any
phase. A fall of the rate that the model does not explain triggers another probe.

## Steps, in the virtual-time models (MiB/s)

| Change | Strided writes, 8 arrays | 192 readers of 256 files, one array |
|---|---|--:|
| 0.2.0 | 357 | 69 |
| First version: zeros after two samples; spare bandwidth for gaps, then for widening | 299 to 320 | 57 |
| Zeros decided for each commit; no widening | 319 to 334 | 62 |
| Zeros up to 60% of the bandwidth instead of 47%, where they had flickered | 358 to 360 | |
| Commits at 96% of the operation rate instead of 98% | 363 to 371 | |

A disk that seeks fell to 30 (from over 35) under the rule "the longer of the two times". Without stalls the two times are
now added, which gives 37.

## Real disks

Loop devices of 100 MiB/s on a 32-core machine, 8d4489b and 57808e8 alternately. In the second run of the new code and in
the third of both, the host withheld about 15% of the CPU time.

| Workload, MiB/s | 0.2.0 | Scheduler |
|---|---|---|
| 8 arrays, 47,008 B strided | 316, 320, 317 | 293, 360, 327 |
| 8 flash, the same | 695, 704, 385 | 683, 678, 545 |
| 8 arrays, 1 MiB | 766, 784, 789 | 777, 793, 658 |
| 16 arrays with parity, write | 1,372, 1,389, 1,361 | 1,373, 1,388, 1,389 |
| The same, 256 readers | 1,536, 1,538, 1,518 | 1,478, 1,596, 1,294 |
| The same, 192 readers | 1,150, 973, 1,073 | 1,150, 1,132, 1,128 |
| 16 flash, 192 readers | 1,597, 1,598, 1,595 | 1,592, 1,593, 1,543 |

Other process counts now repeat. Strided writes and 256 readers on arrays vary more than before, and strided writes on flash
lose 2 to 3%. In its slower runs the array made twice the operations for 256 readers: the old prefetch merged readers that had
drifted apart, and gaps alone do not always. The number of constants did not fall much, because the sizes of batches stayed.

## The first seconds after a power loss

A read used to take its buffers and then wait 500 ms for the catch-up, so it had to fail and be sent again. It now waits up to
10 s before it takes a buffer. The gain has not been measured.
