# `run` exited with 0 while its writes were still buffered

**Found by:** an independent model-run test of the clients.

**Symptom:** A job with write-behind wrote through a registered file of io_uring while a server was down. It exited with 0, and the mount's death then lost the bytes.

**Cause:** Only the flush request of a `close` waited for buffered writes. The kernel sends none for a registered file.

**Fix:** The mount confirms a job's end only after the buffered writes to the files that it has opened, and reports each failure to it directly.
Dropping a registered file acknowledges nothing; outside `run`, or its mount's PID namespace, such a program needs `fsync`.

**Cost:** `run` can print one failure twice.

**Test:** `BufferedJobTest.AJobEndsOnlyAfterItsWritesToARegisteredFile`. Such writes are [no longer buffered](registered-file-is-not-flushed.md), so it now requires the write itself to fail.
