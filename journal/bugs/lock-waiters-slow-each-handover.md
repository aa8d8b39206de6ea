# N waiters for one lock needed time in proportion to N²

**Found by** a model-run test of the system's limits: a handover took 40 ms with 40 ranks, and 750 ms with 600.

**Cause.** Each unlock woke every waiter, and each then sent a request whose refusal was stored in etcd. A mount sends those one at a time, so the next holder's unlock waited behind all of them.

**Fix.** A refused waiter joins its mount's queue for one byte that it shares with the conflicting lock (`LockQueueTable`). Only the first of a queue polls the service, and only for that byte.
Whatever blocks the byte blocks every member, so nobody waits for a lock that does not concern it. An owner that holds the byte itself passes the queue, or an upgrade would wait for a writer that waits for it.
Queues of equal requests would have been simpler, but the ranges of data sieving all differ.

**Result.** On four mounts of a loaded host, a handover takes 23 ms with 40 ranks and 20 ms with 600. It still costs one attempt for each mount that has waiters.

**Tests.** `LockQueueTest`. Before the fix, its 60 waiters sent 1,850 requests.
