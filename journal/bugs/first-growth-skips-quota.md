# A user's first extension on a mount skipped the quota

**Found by** two independent model-run tests, of the metadata service and of the tools.

**Symptom.** Under a quota of 10 MiB, `fallocate` of 100 MiB succeeded on a mount that had not seen the user yet.

**Cause.** The mount read the limits in the background, and took the missing ones for "unlimited". It also trusted limits from an hour
ago, and a usage of 0 while the first count was under way.

**Fix.** The first create or open for writing reads the owner's limits, and the mount keeps them. A charge reads them again if they are older than 3 s, and waits up to 0.5 s for a
new count. If no service answers, the known limits stay in force. A first version read them at the first growth, and a second model-run test showed that this write then failed without a service.

**Cost.** One call to the metadata service for a user's first growth after a pause. If no service answers, it takes 250 ms, or 2 s with a quota. Waiting for the whole count was tried, but a paused server then blocked writes to other servers.

**Tests.** `SiteTest.AQuotaAppliesToTheFirstGrowthOnAMount` and `TheFirstGrowthOfAnOpenFileNeedsNoMetadataService`.
