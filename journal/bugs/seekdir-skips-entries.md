# A listing omitted entries after `seekdir`

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A program read and removed 1,500 of 3,000 files, saved its position, read on and returned to it.
The remaining 1,500 were not listed.

**Cause:** An offset was an index, and a seek before the current page counted from the start of a new listing.

**Fix:** An open directory keeps the entries that it has returned until it is rewound or closed. A hash of the
name as the offset was rejected: it cannot be resolved once that name is removed.

**Cost:** About 50 bytes of the mount's memory, plus a long name, for each entry read through an open
directory.

**Test:** `NamespaceTest.ADirectoryPositionSurvivesTheRemovalOfEarlierEntries`.
