# Rebuilds and drains that had room waited for it

**Found by** an independent model-run test of the operator's runbooks.

**Symptom.** In a cluster that clients had filled up to the reserve, a rebuild did not resume after its acting owner
restarted. The drain of a server with 1 MiB of a 1 GiB sparse file never ended beside servers that were 85% full.

**Cause.** The need was the smaller of two upper bounds: the usage of an average survivor, which the rebuild's own parity
raises, and the sizes of the files, which include holes.

**Fix.** If the average does not fit, the acting owner lists its fragments and counts the live ones without a copy. It
adds what the other acting owners of the domain have counted. The margin is at most the need itself, since the end of a
rebuild may leave just 1/32 free.

**Cost.** In a nearly full cluster, the rebuild starts after one listing of the shard. While it waits, listings take 1/17 of the time.

**Test.** `RebuildRoomTest.RebuildThatFitsTheReserveResumesAfterARestartOfItsActingOwner`, `RebuildRoomTest.HolesNeedNoRoom`
