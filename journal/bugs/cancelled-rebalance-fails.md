# `rebalance --cancel` failed, and a restore left files read-only

**Found by** a model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| 20 of 24 cancellations exited with 1: `is being replaced by its copy`. So did a drain beside a rebalance. | Two size queries did not repeat a request that the server had asked them to repeat. | They share `CallWithRetries` with the paged calls. |
| After etcd was lost during a rebalance, the files that were being copied gave `EROFS`, also after the whole runbook. | The servers may not unseal a file while a restore retains others, and `reclaim --recover-copies` handled only complete copies. | That command ends by unsealing the rest, if every server has answered. |

**Tests.** `MigrationCleanupTest` and `LifecycleTest.TheRecoveryUnsealsAFileWhoseCopyWasUnfinished`.
