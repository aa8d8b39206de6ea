# libaio, `copy_file_range` and `sendfile` ended before acknowledged bytes

**Found by** a model-run test of the clients, and a check of a recorded history. These calls end at the kernel's size without a request, so a copy was silently short.

| Trigger | Cause | Fix |
|---|---|---|
| The reader's mount is paused. | The writer waits only 1 s for it, and the inode of a file that was open only for reading had the real size. | Every open inode is inflated, so these calls reach the mount and wait. |
| The mount is cut off, and has the file open with `O_APPEND`. | That forbade the inflation for a lost watch. | It no longer does if the file is also open for reading, and the mount can restart its appenders. An append needs the servers anyway. The inflation ends with the next size query. |
| An `open` waits over 2 s for a server. | The watches at the other servers had expired. | The first open trusts only a query that began in the last second. |
| The mount's connection closes. Found by reading the code. | The server dropped the notice. | That watcher counts as silent, as for pages. |

Inflating only for `O_DIRECT` would have left `copy_file_range` wrong. A second process that inflates for a paused mount is paused with it in a frozen container.

**Cost.**

- `SEEK_END`, and `sendfile` of the last page, must first end the inflation. The table is for an `open`, one call and a `close` of a file of 5,000 bytes, in two alternating runs at a load average of about 100.
- `statx` with `AT_STATX_DONT_SYNC` now shows the [inflated size](inflation-is-visible.md) of every open file. So does a loop device, on kernels that take its size from the inode.
- An append gets `ESTALE` once if it starts while the size is unknown, and is the first of the open file that the mount cannot restart.
  If it is the first under a `ulimit -f` that was set after the `open`, it gets `SIGXFSZ`.
- The first extension within 3 s of a watcher's exit waits 1 s.

| Call | Least time before, ms | After | The mount's CPU time before, ms | After |
|---|---|---|---|---|
| `read` | 1.3, 1.0 | 1.3, 1.1 | 2.0, 1.2 | 1.8, 1.7 |
| `SEEK_END` | 0.9, 1.0 | 2.5, 2.3 | 1.3, 1.6 | 3.9, 3.3 |
| `sendfile` | 1.0, 1.0 | 3.3, 3.4 | 1.3, 1.2 | 3.6, 3.5 |

**A regression, now fixed.** Without ptrace access, `SEEK_END` and `sendfile` gave `EIO` on a file that was opened again after `umount -l` had ended the mount's clone, since the mount could not verify that the earlier inflation had ended.
It now relies on the reply that precedes the `open`, and sends no notification that would make the kernel discard it. A first attempt accepted only the seek's own reply, which left `sendfile` failing.
Testing it showed an older bug. Another host's extension inflated such a reader's inode, so one `SEEK_END` gave `EIO`, and the next returned the inflated size for 9 of 40 growing files with release 0.5.0.
The mount now queries the size instead, and all 160 seeks of the same test were right. That costs a size query for each extension, and leaves the inode uninflated if the mount is then paused.
A writer's inode is still inflated there: `tests/known_issues/seek_after_lazy_unmount_fails.py` expects its `EIO`.

**Open.** A paused mount still has the old size while the inode cannot be inflated: the host has the file open for appending, has its last page cached, has a lone writer under `ulimit -f`, or is within a millisecond of `SEEK_END`.
On a read-only mount, `SEEK_END` by a thread outside the PID namespace ends the inflation until the last close.
Appends and cached pages need the real size, and the kernel has only one.
A mount that is cut off has the old size beside an appender under `ulimit -f`, which would get `SIGXFSZ`, or one that it cannot restart. My first version inflated there too,
and a model-run test showed that a pause of 1.5 s then failed 4 of 4 plain appends under `strace`. A mount [without a clone](mount-waits-for-its-root-directory.md) does not inflate for readers.
`LostWatchTest.ReadsBesideAnAppenderOnAPausedMountWaitForAnExtension` expects the failure.

A mount that is killed, stopped or aborted keeps the old size in the same cases, until its last descriptor is closed. A model-run test of the clients found that.

**With the preload library,** `copy_file_range`, `sendfile` and `splice` return 0 only from a second call, which follows a `statx` unless the inode is inflated. That query waits for a paused or cut-off mount, and fails on a dead one.
So the end of a copy costs one more call, and after `sendfile` of the last page or beside an appender it needs the metadata service. libaio's results are not checked, and cached bytes below the end can still be old.

**Tests.** `LostWatchTest` and `SizeWatchTest.ASizeWatcherWithAClosedConnectionCountsAsSilent`.
