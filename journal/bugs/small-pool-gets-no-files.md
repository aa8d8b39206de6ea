# A pool could be too small to get files, and one drain merged the pools

**Found by** a model-run test of large clusters; the merger from the code.

**Symptom.** 31 hosts of 2 disks and 31 of 7 formed pools of 62 and 217 servers. The first got no file of the default width.

**Cause.** The domains were cut by id into equally many, and only the total number of servers was checked. The number of pools followed that total without hysteresis.

**Fix.** If the cut by id leaves a pool below a limit, the domains are dealt out by size, and if that fails too, there are fewer pools. Existing pools stay until one has half of a limit or less.

**Cost.** During a rolling upgrade, the services of the two releases can undo each other's plans, if 0.5.0 forms such a halved pool and no division reaches the limits. The pools stay linked meanwhile.

**Tests.** `PoolTest.DomainsOfDifferentSizesFormPoolsThatReachBothLimits` and the three after it, in `tests/unit/meta`.
