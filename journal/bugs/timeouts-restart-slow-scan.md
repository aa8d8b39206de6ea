# A scan over a slow link could start again for ever

**Found by** an existing simulation test, once the size of a message had changed.

**Symptom.** A restarted server stayed `catching-up` for 300 s beside a peer with a link of 1 KiB/s. Before, the test
had passed after 242 s.

**Cause.** Any call that timed out closed the connection, so the short calls that queued behind a scan's page kept
aborting it.

**Fix.** A timeout closes a connection between servers only if it has received nothing during the call.

**Cost.** After a partition that begins during a call, the next call may time out too.

**Test.** `CatchUpTest.FinishesWhenEveryPageOfAPeerTakesLongerThanTheTimeout`
