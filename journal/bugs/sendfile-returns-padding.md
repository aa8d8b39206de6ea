# `sendfile` returned padding during a metadata outage

**Found by** an independent model-run test of the clients. It returned 4,096 bytes of a tail of 100.

**Cause.** The mount could not end the inflation, and relied on its short reply for that. The kernel ignores that size after a concurrent write.

**Fix.** Such a read is tried again, and then fails with `EIO`. Without a backing file it may be a mapping's, so it fails only beside a write.

**Test.** `MappedFileTest.SendfileReturnsNoPaddingIfTheInflationCannotEnd`.

**Limit.** `filemap_splice_read` takes its pages, then reads the inode's size, and holds no lock in between. If it is preempted there while the page is dropped and the size raised,
it returns the old page's zeros as data. No request is involved, and `FUSE_NOTIFY_STORE` would not help, since it raises the size before it copies.
`nfs_file_splice_read` calls the same function under a shared lock, beside which another reader can revalidate the file. `splice_of_growing_file_has_padding.py` shows it.
