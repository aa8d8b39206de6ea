# `scrub` exited with 0 although files were lost

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Both disks of a small file were replaced. Its read gave `EIO`, and `scrub` passed.

**Cause.** `scrub` counted only fragments that it could not recover. Bytes without any surviving record have only a
damage mark.

**Fix.** `scrub` also lists the damaged files, and reports `damaged_file_count`. So that it can pass again, a mark no
longer counts once the file is truncated and all marked bytes are overwritten.

**Cost.** After its start, a server searches a rewritten file's index once for marked bytes.

**Test.** `DamageTest.ScrubFailsUntilAFileWithoutSurvivingRecordsIsRewritten`
