# A file that was created during a cluster start got only two servers

**Found by** an independent model-run test of the core.

**Symptom.** Eight servers started within 3 s while a create waited. Later, the loss of one of its two servers blocked
its writes and the rebuild.

**Cause.** The layout was chosen as soon as two servers were live, and is permanent.

**Fix.** While most servers are down, a create waits until none has restarted for a lease. Servers that start further
apart still give a narrow file. Waiting for all was rejected, because dead servers would then stop every create.

**Cost.** Such a create waits for up to a lease after each start.

**Test.** `FailoverTest.CreateWaitsBrieflyForTheOtherServersOfAStartingCluster`
