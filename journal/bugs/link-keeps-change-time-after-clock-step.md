# A link leaves the change time as it is after a backward step of the clocks

**Found by** an independent model-run attempt to break the fixes for clock steps. **Open.**

**Symptom.** After all clocks have stepped back, `link`, `rename` and the `unlink` of a second name do not change the `st_ctime` of a file that was written before the step, until the clocks have caught up. Contents and `st_mtime` are right.

**Cause.** The change time is the later of the record's and the last write's, and only the storage servers know the latter. `chmod` asks them first; these three calls use the metadata service's clock alone.

**Why it is not fixed.** Each rename would need a size query, and a checkpoint of 100,000 files renames each. A clock that never steps back would freeze all times instead. Asking only while a service has seen a step is the likely fix.

**What was tried.** After a `link`, the mount set the change time again if it knew of a later write (`experiments/mount_answers/change_time_after_link.patch`). That fixed the test's case, in which the same mount has just called `stat`.
A link by a mount that had never queried the file still left the time as it was, so it was not merged. `rename` and `unlink` were not tried.

**Test.** `ClockStepTest` expects the failure.
