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

**Limit.** During a metadata outage, a position can go to any two peers. If exactly those are missing and share no file, a rollback of that position now goes undetected instead of waiting. That takes three domains.

**Test.** `NarrowFileStartTest`.
