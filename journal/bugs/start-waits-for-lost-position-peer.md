# A restarted server and the replacement of its position peer waited for each other

**Found by** a random run of the simulator.

**Symptom.** One disk was lost and another server restarted after a crash. Neither started until an operator accepted a loss, although all other servers were up.

**Cause.** A peer that registered again while it was being chosen was recorded without a disk id, so its answer never counted.
The start then needed the lost peer, whose replacement cannot register while another server is down.

**Fix.** The metadata service refuses a list with such a peer. The server keeps its earlier list, or an empty one after a start, until its next view.

**Cost.** For up to one heartbeat after such a race, a metadata outage can make that server's writes wait.

**Test.** `ShortRollbackTest.APeerThatHasRestartedConfirmsTheDiskBesideALostOne`

[Commit records](../commit-records.md) have since replaced this mechanism.
