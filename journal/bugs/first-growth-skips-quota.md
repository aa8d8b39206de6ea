# A user's first extension on a mount skipped the quota

**Found by** two independent model-run tests, of the metadata service and of the tools.

**Symptom.** Under a quota of 10 MiB, `fallocate` of 100 MiB succeeded on a mount that had not seen the user yet.

**Cause.** The mount read the limits in the background, and took the missing ones for "unlimited". It also trusted limits from an hour
ago, and a usage of 0 while the first count was under way.

**Fix.** A charge waits for the limits if they are unknown or older than 3 s, and for a count if there is none from the last minute. Unknown limits make the call fail
if the service does not answer; known ones stay in force.

**Cost.** One call to the metadata service for a user's first growth after a pause, or 2 s if no service answers. With a quota, that call can wait for a count.

**Test.** `SiteTest.AQuotaAppliesToTheFirstGrowthOnAMount`.
