# `cp` stored zeros for a truncated source

**Found by:** an independent model-run test of the command-line tools.

**Symptom:** A local source was truncated during the copy. `cp` exited with 0 and replaced the previous target
with 192 MiB of zeros.

**Cause:** `SEEK_DATA` gives `ENXIO` both in a final hole and past the end, so the blocks were skipped as
holes. The last check looked only for growth.

**Fix:** After its last read, every copy compares the size and the modification time of the open source with
those from before its first. The size alone would miss a source that is truncated and written again.

**Cost:** Two attribute queries for each file. A source that is overwritten in place during its copy is now an
error too.

**Test:** `ChangingSourceTest.ATruncateFailsTheCopyAndKeepsTheTarget` and `ARewriteToTheSameSizeFailsTheCopy`.
