# `seekdir` to the first position invalidated the others

**Found by:** an independent model-run test of the mount.

**Symptom:** A program removed 50 of 100 files, visited the first position, and returned to the middle. The
other 50 were not listed.

**Cause:** Offset 0 counted as a rewind, which started a new list of entries, and an offset was an index in
that list.

**Fix:** An offset stands for a name, and keeps that meaning across rewinds. A rewind starts afresh only once
the open directory has 65,536 more names than its last pass returned, which bounds the memory of a program
that polls a spool directory.

**Test:** `NamespaceTest.ADirectoryPositionSurvivesTheRemovalOfEarlierEntries`.
