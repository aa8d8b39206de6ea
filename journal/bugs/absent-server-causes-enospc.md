# Writes got `ENOSPC` beside an absent server while the reserve was unused

**Found by** an independent model-run test of the core.

**Symptom.** With one of four servers failed over, an empty cluster refused a checkpoint of 75% of its capacity.

**Cause.** The reserve was released only by the copies of a rebuild, however little there was to rebuild.

**Fix.** During an absence, each server keeps only the part of its reserve that corresponds to its lowest usage since
then. Counting clients' handed-off data as copies did not help, because new files leave the absent server out.

**Cost.** A server may be above its limit when the absent one returns.

**Test.** `RebuildReserveTest.NewDataUsesTheReserveThatTheRebuildDoesNotNeed`
