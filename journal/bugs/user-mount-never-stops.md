# A user's mount never exited after SIGTERM

**Found by** an independent model-run test of the clients, without the fusectl file system and with a dirty page of a paused server.

**Cause.** A thread that was dropping pages waited for a write-back that nobody read any more, and kept the connection open.

**Fix.** A stopping mount fails all requests until its threads have ended. After SIGKILL, such a mount still needs fusectl.

**Test.** `RequestRejecterTest.FailsARequestAfterTheDeviceIsClosed`.
