# A start and an empty disk waited for each other

**Found by** two independent model-run tests, with an older script. It came with the [commit records](../commit-records.md).

**Symptom.** The home of a narrow file crashed. Then one other disk of the file was emptied, and one that shared no file with them. The home never started again.

**Cause.** The home may do without the answer of one domain, and the unrelated disk used up that exception. The file's empty disk answers only once it has registered,
which must wait until the home is back.

**Fix.** A start that has waited for 5 s lists its files, and ends the wait if none of them has two such domains. A commit record stays within its file's servers.
The listing stops at the first file that has two, and is repeated only when fewer peers are missing.

| Other option | Why not |
|---|---|
| An empty disk answers that it knows nothing | Its real disk may only be unmounted, so that would guess also for files that use both. |

**The fix hid a rollback**, as a review of the known limits pointed out. During a metadata outage, a file with fewer than three responsive domains has its positions stored on any two peers.
If those were missing and shared no file, the start did without them, and served a disk that had been rolled back.

Without parity, nothing else restores such a write, and no empty disk waits for the start. The start therefore compares files only with parity.
That costs availability: without parity, a crashed server again waits while any two domains that stopped with it are absent, until one returns or both are drained.

**Limit.** With parity, the catch-up restores the write unless its holder is absent too. That case is open. Its start sees the same as after two losses that parity covers in each file, which must need no operator.
To close it, such writes would have to wait during the outage.

**Tests.** `NarrowFileStartTest` and `NarrowFileRollbackTest`. `KnownRollbackIssueTest.WithParityAReadWaitsForWitnessesOutsideItsFile` shows the limit.
