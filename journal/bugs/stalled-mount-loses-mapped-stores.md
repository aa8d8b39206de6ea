# A stalled mount lost mapped stores, and one dirty page kept a mapping outdated

**Found by** a model-run test of the clients. Release 0.5.0 has each case.

| Symptom | Cause | Fix |
|---|---|---|
| A mount was paused or cut off while another host reset a mapped file. A rank then stored its unchanged state, `msync` succeeded, and 3 of 3 MiB were zeros. | The pages had old bytes, so the stores did not differ from their copies. | After a pause or while a server is silent, a write-back compares its pages with the file, and `msync` gives `EIO` for a conflict. |
| While a server was silent, a mapping with one dirty page missed other hosts' writes to all later pages. | The kernel drops pages in order, and waits for the write-back of each dirty one. | After 100 ms, further calls drop the pages between the transfers. |
| With 32 MiB of dirty pages, other hosts' writes then waited for 44 s. | That write-back takes one page at a time. | After 50 ms, the mount starts that of all pages. The longest wait was 4 s. |
| A rank with one dirty page got SIGBUS at a page that another host had added on a healthy server. | The backing inode was inflated only after the drop. | It is inflated at once. |
| While one page fault waited for a lost host, `sendfile` and libaio gave a false end of file. | The front inode was inflated only once no page was cached or being read. | It suffices that its last page is dropped, and not read again. This case has no test. |

**What counts as a conflict.** The kernel reports only that a page is dirty, so a byte that only the file has changed may or may not have had a store.
Failing for each would fail all hosts that share a page whenever a server pauses. So it counts only if the program and the file have both changed another byte of the page, or if the page is dirty without any change and the file has kept at most 64 nonzero bytes of it.
Without that last condition, three hosts that shared pages got one false `EIO` in 591 rounds with six pauses, probably for a drop between a fault and its store.
A verdict of the home was considered instead, but a home sends no notice to a watch that has expired.

**Cost.** During a stall, and for 2 s after a pause of 0.8 s, each write-back first reads its pages, and another host's write drops pages instead of updating them.
`msync` can then fail although nothing is lost: for a store that preceded the other host's overwrite, or a shared page that is dirty without a change and has almost no data of this host.

**What remains.** The loss is still silent if the page has other changed bytes, none of which the other host has changed, if it has none and the other host has changed only a part of it, and in SQLite's `-shm` files.

**Test.** `PausedMountMappingTest`, `UnprotectedMappingTest.DirtyPagesKeepNoLaterPageWhileTheServerIsSilent` and `TwoServerMappingTest`.
