# Any return of a server released the rebuild reserve

**Found by** an independent model-run test of the core.

**Symptom.** During the repair after a short failover, a full cluster accepted a third more data, and could then not rebuild.

**Cause.** A returned shard counted as rebuilt, because the copies of a rebuild stay until the end of its repair.

**Fix.** During that repair, the other servers only keep the limit that they had reached.

**Cost.** A survivor that restarts during the repair after a rebuild has the lower limit at once.

**Test.** `RebuildReserveTest.ReturnAfterAShortAbsenceDoesNotReleaseTheReserve`
