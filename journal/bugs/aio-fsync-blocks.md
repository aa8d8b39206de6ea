# `aio_fsync` blocked

**Found by** an independent model-run test of the clients.

**Symptom.** It did not return while a server was paused.

**Cause.** The library waited for the descriptor's transfers before it queued the request.

**Fix.** The library leaves POSIX aio to the C library, whose threads make ordinary calls.

**Cost.** The requests of one descriptor run one at a time, as on the mount alone.

**Test.** `EquivalenceTest.AioRequestsOfAllKindsRunInOrderAndDoNotBlock`
