# A restore without the repaired server forgot its repair

**Found by** the simulator, in seed 10458 of commit dc842c75.

**Symptom.** A server on a new disk became `healthy`, and etcd was lost 2 ms later. The restored cluster counted that disk as lost again. When another disk
failed, its server waited for `--accept-data-loss`, although parity covered everything.

**Cause.** After [the earlier fix](restore-forgets-finished-repair.md), only the repaired server had to save the end of its repair. It had a slow disk, and the restore ended without its report.

**Fix.** The server stays `rebuilding` until its peers have saved the end too, by the rule that already applies to its registration.

**Cost.** A server on a stale disk, and each server after a restore, becomes `healthy` about two heartbeats later. Calls do not wait for that.

**Test.** `RepairEndTest.SurvivesARestoreWithoutTheReportOfTheRepairedServer`.
