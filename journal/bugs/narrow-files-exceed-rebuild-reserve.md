# Narrow files defeated the rebuild reserve

**Found by** an independent model-run test of failover.

**Symptom.** 16 servers were filled to 92% with files of one stripe. After one kill, three servers filled up and the
rebuild did not end.

**Cause.** A rebuild stays within each file's server set, and the spares were always the next three servers.

**Fix.** The spares are chosen by a hash of the file id. Existing files keep their layouts.

**Cost.** None.

**Test.** `PlacementTest.SparesOfOneHomeAreSpreadOverAllOtherServers`. The expected failure `KnownFailoverIssueTest.ReserveCoversTheNarrowFilesOfAnEarlierRelease` shows the old layouts.
