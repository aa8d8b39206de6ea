# Write-back of unchanged bytes undid another host's write

**Found by** an independent model-run test of the mount. An element between two mapped stores lost its `pwrite` (19 of 20).

**Cause.** Changes less than 16 bytes apart were merged into one extent.

**Fix.** Only changed bytes are written. That alone made each 16-bit integer an extent: 48 MiB took 1,370 MiB of memory. So pages with many small
changes are written whole, [ordered like an append](append-undoes-truncate.md), if the file still has the bytes of their copies.

**Cost.** Storing 32 MiB of consecutive 64-bit integers took 0.76 s instead of 0.34 s, and 4.47 s as separate extents, which remain
where hosts share such pages. One run each, on a busy machine.

**Test.** `MappedFileTest.WriteBackKeepsAnotherMountsByteBetweenTwoStores`, `TwoMountsStoreAlternateBytesAtTheSameTime` and `SmallIntegersTakeNoMoreSpaceThanTheirPages`.
