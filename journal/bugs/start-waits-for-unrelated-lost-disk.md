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

**With parity,** the catch-up restored the write unless its holder was absent too. That start sees the same as after two losses that parity covers in each file, which must need no operator.
So the write changed instead: only etcd's copy of a position acknowledges it. Beside a domain that is only slow, it would then have waited out the outage, against I25, so after 1 s it sends its commit record to that domain.

| Other option | Why not |
|---|---|
| After such a start, the catch-up waits for absent peers | Their rebuilds wait for the catch-up, so two unrelated losses and a crash would need a drain. |
| The server chooses peers within the file | It has no layout during the outage, and a file with two live domains has no second peer. |

**Cost.** During a metadata outage, which stops all calls after a lease anyway, writes to a file with two live domains wait. With a slow third one, each takes 1 s more.

**Tests.** `NarrowFileStartTest`, `NarrowFileRollbackTest` and `SlowDomainTest`.
