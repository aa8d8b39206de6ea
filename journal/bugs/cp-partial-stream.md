# `cp` to a pipe succeeded after a partial copy

**Found by:** an independent model-run test of the command-line tools.

**Symptom:** `cp sf:/file -` exited with 0 after 8 of 64 MiB when the source was truncated.

**Cause:** Only the block copy checked its source. The stream copy took any end of file for the expected one.

**Fix:** Both use [one check](cp-truncated-source.md). Two further faults of `cp` were in sibling paths:
`--json` was refused with `-` but not with `/dev/stdout`, and times after the year 2262 overflowed, where the
mount clamps them.

**Test:** `ChangingSourceTest.ATruncateFailsACopyToAStream` and
`FileToolsTest.TheReportNeverJoinsTheCopiedData`.
