# An append of two requests returned a short count on a busy host

**Found by** one failure of `AppendOffsetTest.IsRightAfterConcurrentAppendsOfSeveralRequests` under load: `writev` stored 256 of 300 bytes.

**Cause.** The append lock is released after 20 idle milliseconds unless the call may continue. The mount recorded that only after it had updated the kernel's size, which can take longer.
Another mount then appended between the two requests.

**Fix.** It is recorded as soon as the request is stored.

**Test.** That test, which shows the bug only under load: 12 of 40 runs failed before the fix, and none of 40 beside them with it.
