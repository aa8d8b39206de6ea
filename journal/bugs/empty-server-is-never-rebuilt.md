# An empty server in a full cluster was never rebuilt

**Found by** an independent model-run test of the core.

**Symptom.** A server was added to four that were 85% full, and died. It stayed `failed-over`, which blocked the next
failover.

**Cause.** The check for room took the disk to be as full as an average one.

**Fix.** If that estimate does not fit, the acting owner adds up its share of its files' sizes, at most once a minute.

**Cost.** A listing of the files while a rebuild waits for room.

**Test.** `FailoverTest.NearlyEmptyServerIsRebuiltInAFullCluster`
