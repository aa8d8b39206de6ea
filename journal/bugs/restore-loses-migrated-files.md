# A restore of etcd lost the files that a drain had copied

**Found by** an independent model-run test of the operator's runbooks. Their names gave `ESTALE`. `reclaim` counted the only copy as garbage, and after a backup from the middle of the drain, a repeated drain deleted it.

**Cause.** Only etcd knew that the copy continues the file, and had the copy's layout.

**Fix.** The servers of a copy log its layout and its originals before the replacement. `reclaim --recover-copies`, a new step of the runbook, replaces the file again. Until then `reclaim` and the drain delete nothing. Keeping the original's data was rejected: it lacks later writes, and its server is removed.

**Cost.** One more step in a restore. A replacement in the last second before the loss of etcd can still be undone, with the writes of that second.

**Test.** `LifecycleTest.AFileThatADrainHasCopiedIsRecoveredAfterARestore`.
