# Truncates stopped on a full file system

**Found by** an independent model-run test of the storage servers.

**Symptom.** Truncate 266 timed out, and after a restart the server never served.

**Cause.** No segment is reused while the index is read-only, so records without data used up the log. A start applies
all file events before it serves.

**Fix.** The log first [returns space](index-fills-file-system.md) to the index. If that fails, events apply in memory
only. The server then publishes only the last logged revision, so the metadata service keeps the events, and it logs
them once it can.

**Cost.** The event log grows meanwhile.

**Test.** `ReadOnlyIndexTest.TruncatesAndRestartsWorkAfterTheLogHasRunOutOfSegments`
