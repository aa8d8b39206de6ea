# Open: some calls show the inflated size

**Found by** an independent model-run test of the mount.

| Call on a file that is open for writing | Result |
|---|---|
| `statx` with `AT_STATX_DONT_SYNC` | About 2^63 |
| `FIONREAD` after another host's extension | The previous size, until the next poll |
| `copy_file_range` within the file, with a length past its end | `EINVAL` |
| The first append that `open` did not announce, if the mount cannot restart it | `ESTALE` |

**Cause.** The kernel answers the first three from the inode, without a request. After the fourth, it would keep an inflated file offset.

**Why it stays.** `fuse_dio_wr_exclusive_lock` makes every write past the inode's size exclusive. A build that never inflates passes the last two,
but all writers of a host then wait behind one that needs a paused server. Inflating from the second writer on is too late, since the first may be waiting already.

**Test.** `SizeTest.TheInflationChangesNoResult`, which is expected to fail.
