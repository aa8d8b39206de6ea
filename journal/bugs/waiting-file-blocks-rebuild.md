# One waiting file kept a rebuild from starting later files

**Found by** a model-run test of the control plane.

**Symptom.** A file that [waited for room](returned-shard-exceeds-its-disk.md) had the lowest id. Two thirds of 6,000 other files stayed unprotected until it was deleted.

**Cause.** The rebuild and the repair of a disk finished each page of files before the next, and retried each file without a limit.

**Fix.** After three failures, a file continues in a `RetryQueue` with its progress. That replaces the special case for files with too few domains.

**Cost.** Memory for each waiting file, and up to twice as many files in progress.

**Test.** `OversizedShardTest.WaitingFileDoesNotDelayTheRebuildOfLaterFiles`
