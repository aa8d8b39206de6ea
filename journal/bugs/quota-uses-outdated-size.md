# Quotas were checked against outdated sizes and owners

**Found by** model-run tests of names and of real programs, without any fault. The last row came from their reading of the code.

| Effect | Cause | Fix |
|---|---|---|
| Six files held 48 MiB under a quota of 10 MiB. After a `chgrp`, the old group's quota applied without end. | Nothing told a mount that only writes of another host's truncate or change of an owner. | A write reads the file's record again after 3 s, or after 60 s if no owner is limited, and queries the size after a truncate. |
| 108 of 300 shared checkpoints got `EDQUOT` at 80% of the quota. | Another mount's growth of the file was in the count, but not in the size from before it. | The size is queried again after each count that refuses. |
| One of two hosts that opened a new name with `O_CREAT` got `EDQUOT`. | The count included the other host's file. | After `EDQUOT`, an existing name gives `EEXIST`. |
| A removed file counted just after its last `close`. | A count waited for a release only if it saw the removed file for the first time. | If the last count had removed files, one that must be current starts 250 ms later. |
| Ranks whose writes to a shared file waited for a refresh were each charged its whole growth. | The refresh forgot the charged end. | It stays until the write that raised it has ended. |

**Other option,** not built: to lower the known size when a write's reply shows a newer truncate. The first write after each truncate would then still raise the size without a check.

**Cost.** One lookup in 3 s for each file of a limited owner that is being written. If no metadata service answers, one write waits 2 s. After another host's truncate, one write to the file also does so for a silent server.

**What failed.** A second model-run test found two regressions in the first version. Each file waited for each of its checks, also after its own truncate, so overwrites of four files took 2 s each during a fault.
A new mount also waited for the owner's first count, which took 73 s beside a dead server. That wait was removed.

**What remains.** The kernel reports the last `close` only after it has returned, so a release that takes over 250 ms can still count. Until its first count has ended, a new mount takes the usage for 0.

**Test.** `SiteTest.AWriterLearnsOfAnotherMountsTruncateAndChangeOfTheGroup` and the three tests after it, `QuotaTableTest`, and `UsageCounterTest.ARemovedFileCountsOnlyIfItStaysOpen`.
