# A large read never ended while another client extended the file

**Found by** an independent model-run test of the clients.

**Symptom.** A read of 512 MiB timed out after 40 s beside a growing truncate every 20 ms.

**Cause.** Every new truncate restarted the whole call.

**Fix.** The request names the end of the call, and each chunk names the latest truncate below that end. Only that one
restarts it.

**Cost.** 8 bytes in `ReadRequest` and in `ReadData`.

**Test.** `SharedBufferTest.OnlyATruncateWithinItsRangeRestartsARead` in the simulator
