# Limit: a paused mount keeps old cached pages

**Found by** reading the code. While a mount's process is stopped, another host's write returns after 1 s, and mappings still show the old bytes.

**Cause.** A load from a cached page makes no request, and FUSE has no timeout for pages. Only the mount's notification drops them.
In Linux 6.12, `filemap_map_pages` and `filemap_splice_read` use any up-to-date page without calling the file system, and a mapped page needs no fault at all.
So after a pause of the whole host, a program can load old bytes before any process of the mount has run.

No file system can avoid that unless writers wait without a bound. NFS shows old bytes without any pause: `nfs_invalidate_mapping` runs only when a call revalidates the file.

| Option | Why it was not built |
|---|---|
| Writers wait until the mount runs again | One stopped reader would stop a checkpoint. |
| A second process sends the notifications | It blocks at the first page that is dirty or being read, since `invalidate_inode_pages2_range` waits for the stopped mount. A frozen container stops it too. |
| That process aborts the FUSE connection | Mapped pages stay readable, and every program of the host loses its files. |

**Test.** `MappedFileTest.APausedMountShowsNoOldBytes` expects the failure.
