# The file offset after a large append was wrong

**Found by** an independent model-run test of the clients. With two hosts and records of 2 MiB, 5 or 6 of 60 offsets pointed at another record.

**Cause.** The mount [restarted](../append-offsets.md) only appends of one request, since it could not tell a call's first request from a later one.

**Fix.** It tracks the remainder of the call, whose size it reads from `/proc`.

**Test.** `AppendOffsetTest.IsRightAfterConcurrentAppendsOfSeveralRequests`.
