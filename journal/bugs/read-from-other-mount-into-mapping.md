# A read from one mount into a mapping of another lost its bytes

**Found by:** the expected-failure test of what the [repair of reads into mappings](page-drop-loses-read.md) had left open.

**Symptom:** The read waited for a paused server. It and `msync` succeeded, and the mapped file kept its old bytes.

**Cause:** One mount dropped the pinned pages, and the other, which served the read, knew of no drop.

**Fix:** A mount with cached pages of a file that is open for reading and writing holds a read lock on `/dev/fuse`, at the offset of its device number.
While such a lock exists, the other mounts look for mappings of that device in each reader, and store the bytes through `/proc/PID/mem` too.

| Option | Why it was not built |
|---|---|
| Share the count of drops, and inspect only the reads that overlap one | A drop must then wait for the replies in progress, and so for a paused mount. |
| Register only the processes that opened the file | A child inherits the mapping without a request. |

The repair for io_uring is a repetition that needs the time of the drop. So a mount that drops pages with stores takes a second lock until the file is closed, and
such reads of the processes that map its files fail with `EIO`. A mount with another `/dev/fuse` node is in the position of [any other file system](page-drop-loses-read.md).

**Cost:** One `fcntl` for each read request. While another mount of the host holds the lock, the median sequential read of 4 KiB took 681 to 728 µs instead of 13 µs
(three alternating runs, with two to three runnable threads for each CPU).

**Test:** `ReadIntoMappingTest.AReadFromAnotherMountSurvivesTheLossOfItsPagesOrFails`.
`tests/known_issues/equal_libaio_reads_into_other_mount_fail.py` expects the `EIO` of two equal reads in one `io_submit`, which an independent model-run test of the mount found.
