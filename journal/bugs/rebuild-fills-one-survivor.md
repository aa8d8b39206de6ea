# A rebuild of small files filled one survivor first

**Found by** a rerun of an independent model-run test of the rebuild reserve.

**Symptom.** Five servers were 95% full of 256 KiB files. After a rebuild, three survivors were at 93% or 94%, and the one
with the highest id was full, so writes got `ENOSPC`.

**Cause.** Homes joined new groups in the order of their ids. The last one was left out, and so held the parity.

**Fix.** Beside an acting owner, the order is a hash of the file and the home.

**Cost.** None.

**Test.** `RebuildRoomTest.SmallFilesFillTheSurvivorsEvenly`
