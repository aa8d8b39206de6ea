# Overlapping `aio_write` calls applied in reverse order

**Found by** an independent model-run test of the clients.

**Symptom.** The first write won if it asked for a signal or exceeded 128 MiB.

**Cause.** One descriptor's requests were split between the C library and the mount, without an order.

**Fix.** The library leaves POSIX aio to the C library, whose threads make ordinary calls.

**Cost.** The requests of one descriptor run one at a time, as on the mount alone.

**Test.** `EquivalenceTest.AioRequestsOfAllKindsRunInOrderAndDoNotBlock`
