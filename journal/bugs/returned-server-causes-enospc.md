# Writes got `ENOSPC` after a rebuilt server had returned

**Found by** an independent model-run test of the core.

**Symptom.** One of four servers in a cluster that was 85% full was rebuilt and returned. A file that fitted before and
during the absence was refused.

**Cause.** The rebuild's narrower groups stayed on the other three servers, while their limit fell to its original
value.

**Fix.** The passes of the repair after such a return replace narrow groups with wide ones, whose holders include the
returned server.

A later such test found that a return during the rebuild left up to 28% more. The repair now also widens groups if its scan finds a copy of data that the disk has, or if the disk is stale.

**Cost.** That repair reads the regrouped data once more.

**Tests.** `RebuiltShardTest.ReturnRestoresTheSpaceOfTheOtherServers` and `ReturnDuringTheRebuildRestoresTheSpaceToo`
