# A buffered write replaced another mount's later append

**Found by** an independent model-run test of the mount, in 20 of 20 files.

**Cause.** The append saw a size without the buffered write. That write then found the append's announcement, and wrote its bytes again.

**Fix.** A home remembers the end of the buffered writes that take its versions, and an append waits until the size has reached it.
**Still open** if the write is stalled for over 5 s, or its home is late or restarts: nothing durable tells a slow writer from a dead one.

**Cost.** Such an append waits for the batch, or for up to 5 s if its mount has died.

**Test.** `WriteBehindOrderTest.AnotherMountsAppendFollowsABufferedWrite`. `AnAppendFollowsTheBufferedWriteOfAPausedMount` expects the failure.
