# A failed write replaced bytes that a restart had stored through a mapping

**Found by:** an independent model-run test of the clients.

**Symptom:** A job was killed during a call. Its restart stored the whole file through a shared mapping, called `msync` and exited with 0.

| The killed call took effect through | Wrong bytes afterwards |
|---|---|
| Data that arrived after 2 s of packet loss | 810 of 196,608 |
| A truncate that did | 98,304 of 196,608 |
| Fragments without parity on a crashed server that returned | 1,004 to 3,038 of 8 MiB |

**Cause:** A write-back [left out the bytes that equal their copies](write-back-of-unchanged-bytes.md), so those kept versions below that of the failed call.

**Fix:** Each write-back first tries to write its pages whole, ordered like an append, as those with many small changes already did. That also fences earlier truncates.
Concurrent write-backs of one mount no longer count as a conflict, which had failed every second one.
A server also revokes a file's unused credits at a new `WatchPages`, since data that arrives before the write-back would fail its comparison.

**Still open** where a write-back stores only its changes: after a failed comparison, after 2 s, and while the file is being changed or its pages are being dropped.
So it does for [many small ranges](rewrites-of-pages-delay-msync.md), and for 2 s [after another host's write](write-back-undoes-acknowledged-write.md).
Waiting for a change would leave old pages visible after another host's write. The kernel marks only whole pages as dirty, so the mount cannot tell a store of an equal byte
from a byte that another host may write. On an overloaded host, the case of the returning server still changes about 1,000 bytes in some runs.

**Cost:** The `msync` of 32 MiB of random bytes took 0.75 to 0.85 s instead of 0.31 to 0.33 s, and that of one byte 12 to 13 ms instead of 7 to 11 ms (three alternating runs on a busy host).
A write-back takes the file's append lock, and waits up to 2 s for a metadata service that is down or for a holder that is paused. A write may send chunks again when another host maps its file.
Beside another mount's `msync` loop, an append can wait 0.5 s for that lock.

**Test:** `MappedFileTest.StoresOfEqualBytesAreWritten` and `SizeWatchTest.LateDataDoesNotReplaceTheBytesOfANewMapping`. `LateDataDoesNotReplaceTheBytesOfAnEarlierMapping` expects the failure.
