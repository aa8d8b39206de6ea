# Reads failed with `EINVAL` with 4 KiB chunks

**Found by** an independent model-run test of the storage servers.

**Symptom.** On a disk with few IOPS, reads of a file of 100-byte appends failed now and then.

**Cause.** The prefetch of a run needed more than the 1,024 buffers that `preadv` accepts.

**Fix.** Such a run is not prefetched.

**Cost.** None.

**Test.** `PrefetchTest.ARunOfManySmallBatchesStaysWithinTheBufferCountOfARead`
