# Open: some calls show the inflated size

**Found by** an independent model-run test of the mount.

| Call on an open file | Result | Where Linux 6.12 uses the inode's size, without a request |
|---|---|---|
| `statx` with `AT_STATX_DONT_SYNC` | About 2^63 | `fuse_update_get_attr` |
| `FIONREAD` after another host's extension | The previous size, until the next poll | `do_vfs_ioctl` |
| `copy_file_range` within the file, with a length past its end | `EINVAL` | `generic_copy_file_checks` |
| An append that `open` did not announce, under a `ulimit -f` from after that `open`, or with two writers | `SIGXFSZ` | `generic_write_checks` |
| The first such append, if the mount cannot restart it | `ESTALE` | The same. A success would leave an inflated file offset. |

**Why it stays.** `fuse_dio_wr_exclusive_lock` makes every write past the inode's size exclusive, before any request. So either that size is above
the file's, which all these calls show, or all writers of a host wait behind one that needs a paused server. A build that never inflates did the latter.
Inflating from the second writer on is too late, since the first may be waiting already. Passthrough does not help: these calls use the front inode,
and `fuse_passthrough_write_iter` locks it exclusively.

**The first two rows are limits**, and the others remain open as failed calls.

- `FIONREAD` is as old on NFS. For a regular file, `do_vfs_ioctl` subtracts the file offset from `i_size_read` and calls no file system, and `fs/nfs` has no code for it.
  So it returns the size from the client's last revalidation. It could be exact here if each extension waited for every host that has the file open, but the writes of a shared checkpoint would then wait for all its hosts.
- `AT_STATX_DONT_SYNC` asks for the cached attributes: `fuse_update_get_attr` sends no request for it, whatever their timeout is. That size must exceed the end of every write that may start, or promise 5 fails as above.
  So no design on FUSE gives it a size that the file has had.

**Without inflation**, as under `ulimit -f`, an io_uring write at the inode's size has the same request as one with `RWF_APPEND` (`fuse_write_flags`).
If another host has just written there, either guess can lose data, so it gets `ESTALE`.

**Partly fixed.** From Linux 6.12 on, `io_uring_enter` first tries an `O_DIRECT` write itself, and repeats it after `EAGAIN`. The mount now replies that
instead of `ESTALE`. Other writes run in a worker thread, for which `io_rw_should_reissue` is false.

**Tests.** `AppendOffsetTest.AnUnannouncedDirectAppendOfIoUringSucceeds`. Expected to fail: `SizeTest.TheInflationChangesNoResult`
and `file_size_limit_fails_positional_write.py`.
So is `io_uring_overwrite_after_sendfile_is_stale.py`, from a later such test: `sendfile` of the file's end also ends the inflation.
