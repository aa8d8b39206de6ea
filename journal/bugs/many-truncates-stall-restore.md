# Thousands of growing truncates delayed a restore by minutes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one file of 4,000 growing truncates, every server stayed `catching-up` for over 90 s after a restore.

**Cause.** A server compared its truncates with a peer's first page of the file, and sent it all the others one by one, although the peer had them.

**Fix.** It compares with the last page, whose cursor gives the latest truncate of the earlier ones.

**Cost.** None.

**Test.** `RestoreTest.TruncatesThatSpanScanPagesAreNotSentAgain`: 195 flushes before, 15 after.
