# A drain that had timed out took effect after its cancellation

**Found** earlier and listed as a known issue; a simulated scenario reproduced it.

**Symptom.** `server drain` timed out on a paused metadata service. `--cancel` succeeded through another one. When the first resumed, the server was draining again.

**Cause.** Only the request that moves a shard was conditional.

**Fix.** `SetServerDraining` reads the view and makes each request conditional on its revision, which a cancellation raises.

**Cost.** One more call.

**Test.** `RestoreTest.ADrainThatTimedOutTakesNoEffectAfterItsCancellation`.
