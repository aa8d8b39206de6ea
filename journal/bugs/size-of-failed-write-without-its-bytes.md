# A failed write raised the size, and its bytes read as zeros after a failover

**Found by** a review of the stricter checker of the simulator.

**Symptom.** An extending write timed out after its size mark but before its parity. After a home failed over, the file had the new size and zeros in that range.

**Cause.** The mark was sent together with the parity.

**Fix.** The mark follows the parity, also in a batch of small writes.

**Cost.** With parity, each write takes one more round trip and flush. A lone simulated writer needs 4.76 round trips; its test required fewer than 3.75 before, and now fewer than 5.

**Test.** `FailedWriteTest.SizeIsRaisedOnlyIfTheBytesSurviveAFailover`
