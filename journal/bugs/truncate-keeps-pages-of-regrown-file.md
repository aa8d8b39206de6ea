# A truncate kept its own cached pages

**Found by** an independent model-run test of the clients. Another host restored the previous size during `ftruncate`, and the cache kept the removed bytes.

**Cause.** The kernel drops pages only if the reply changes the size, and a mount gets no notice of its own truncate.

**Fix.** If the file has grown again, the mount drops the pages past the truncate before its reply.

**Cost.** Without a backing file, such a truncate of a dirty page takes 1 s, and that page is written back and dropped just after the reply.

**Test.** `MappedFileTest.ATruncateDropsItsPagesIfAnotherMountRestoresTheSize`.
