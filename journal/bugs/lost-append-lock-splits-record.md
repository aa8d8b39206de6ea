# A lost append lock split a record

**Found by** an independent model-run test of the clients (5 of 5). A mount was paused past its lease during an append of 64 MiB, which
then returned its full size with another host's record inside.

**Cause.** A later request of the call took the lock again.

**Fix.** Such a request [follows the previous one](extension-splits-large-append.md), and fails if that range has data, so the call returns a short count.

**With io_uring and `O_DIRECT`** the record was still split: the kernel submits the rest as a new append, and reports the whole size. The [guard of io_uring offsets](../io-uring-offsets.md#continuations)
now refuses that rest. A kernel that advances every offset needs no guard, and answering its polls would add 255 requests to each write without `O_DIRECT`. There, after a later request of an append has failed,
the descriptor's appends of unknown size get `EIO`.

**Cost.** In that last case, the program must open the file again. No request or wait is added.

**Test.** `LargeAppendTest.EndsWhereItsMountHasLostTheLock`.
