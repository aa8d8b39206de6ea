# A mount's idle threads never ended

**Found by** a model-run test of the clients. After one burst of ranks, a mount stayed at its thread limit.

**Cause.** `ThreadPool` started a thread for each blocked job, and kept it.

**Fix.** Every 2 s, a pool ends the threads that have stayed idle, except one. A burst can still reach the limit while it lasts.

**Test.** `ThreadPoolTest.EndsIdleThreadsAndStartsOthersLater`.
