# A server that died soon after each restart was never rebuilt

**Found by** a model-run test.

**Symptom.** Each return restarted the rebuild delay, and each death made calls wait for a failover.

**Fix.** The metadata services add up a server's absences while it serves for less than 30 leases, and less than the rebuild delay, between them. From the third on, a sum of one rebuild delay starts the rebuild.
The restarted process then waits until the shard is rebuilt and this absence has lasted a rebuild delay, or six at most. It returns at once if its disk is needed or was replaced.

A backoff after any three quick deaths was not built, since it would keep a host away for minutes after a few reboots.

**A second fix.** A model-run test found that the process waited for all six rebuild delays if the rebuild could not end: for lack of room, or for a file with two domains, whose writes timed out meanwhile. In the simulator, a checksum error also kept it away.
The service now asks the acting owner, and lets the process return if a checksum error blocks the rebuild, or if that has copied nothing for 6 leases. Such a server is again never rebuilt.
Writes to a file with two domains still wait while the rebuild copies other files.

**Cost.** A host that was repaired at that moment waits too, and is rebuilt without need.

**Limits.** The sums are only in memory, so a restart of the services starts them again. A server that restarts within the failover timeout has no absence, and each restart delays calls for as long as it takes.

**Tests.** `CrashLoopTest` and `NarrowFileCrashLoopTest`
