# `damaged` omitted known losses after a restart

**Found by** a model's comparison of the manual with the known issues.

**Symptom.** A fragment and its parity were corrupt, and `stripeflow damaged` listed the file. After a restart or failover of the home it listed nothing, while reads still failed.

**Cause.** The home kept its unrecoverable fragments only in memory.

**Fix.** Before it returns `EIO`, the home stores a loss mark in the file's state, on its disk and in another domain. The mark has the bounds of the offsets and versions of the failed
fragments. A process that has not yet verified a mark does so for the first listing, and stops at the first lost fragment.

| Option | Assessment |
|---|---|
| A record for each lost fragment | Not built. It has no bound, needs a second record for each repair, and an acting owner has no disk for it. |
| A damage mark | Not built. It would make the home's intact bytes unreadable, also after a transient read error. |
| Scrub before each listing | Not built. It reads all disks, and `doctor` lists damaged files too. |
| Bounds that only grow, verified on demand | Chosen. They merge in any order like the rest of the file's state, so they need no removal. |

**Cost.** Counted: two records and one call for each lost fragment outside the bounds. After a start, the first listing reads the marked fragments up to the first lost one. Disk format 5.

**Tests.** `LossMarkTest.*`
