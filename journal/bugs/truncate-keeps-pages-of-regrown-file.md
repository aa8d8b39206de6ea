# A truncate kept its own cached pages

**Found by** an independent model-run test of the clients. Another host restored the previous size during `ftruncate`, and the cache kept the removed bytes.

**Cause.** The kernel drops pages only if the reply changes the size, and a mount gets no notice of its own truncate.

**Fix.** The mount drops the pages past each truncate before its reply.
At first it did so only if a size query showed that the file had grown again. The test then failed in 1 of 28 runs under load, since the file could grow between that query and the reply.

**Cost.** Without a backing file, a truncate of a dirty page takes 1 s, and that page is written back and dropped just after the reply.

**Test.** `MappedFileTest.ATruncateDropsItsPagesIfAnotherMountRestoresTheSize`.
