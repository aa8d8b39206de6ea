# The rebuild of a host filled survivors that had no room for it

**Found by** a model-written simulation test for [another fix](rebuild-overestimates-its-size.md).

**Symptom.** Nine servers in three domains, without a reserve or a rebuild delay, were 75% full. After the loss of one
domain, the rebuild started, filled the survivors, and writes got `ENOSPC`.

**Cause.** The check for room counted only the disks of the domain that had failed over already.

**Fix.** It also counts those that are no longer live.

**Cost.** None.

**Test.** `RebuildRoomTest.RebuildsOfOneDomainWaitIfTheyDoNotFitTogether`
