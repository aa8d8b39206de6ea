# A lost metadata change goes unnoticed while all that knew of it are down (open)

**Found by** the model that added the witnesses of a change, by reasoning. A create succeeds, etcd gets an older disk, the service
and the servers that have saved the change crash, and only other servers start. A lookup then gives `ENOENT`, until one of those
servers starts.

**Cause.** Every running process then has exactly the state that it would have if the change had never been made.

**Fix.** None. The only way to tell the two cases apart is to wait for the absent servers after every restart or election. An
ordinary outage of those servers would then stop all names, although only the calls that need a server may wait for it.

**Test.** `SingleEtcdMemberTest.ALostChangeIsNoticedWhileItsWitnessesAreDown`, an expected failure.
