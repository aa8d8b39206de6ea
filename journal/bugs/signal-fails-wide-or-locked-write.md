# A handled SIGTERM failed a large write on a wide or locked file

**Found by** a model-run test of the clients. On a link of 30 MB/s, one write of 64 MiB got `EINTR` after 1 s if the file had 24 servers, or if the writer held a `flock`.

**Cause.** Progress was the end of a slice, and was stored in the `EngineFile`. On a wide file all slices end together, and a lock's fence makes another `EngineFile`. Waits for buffered writes had no progress at all.

**Fix.** The caller passes a progress time to each read and write. Each received chunk and each acknowledgement sets it. With 64 servers at that rate, even the first acknowledgement takes over 1 s,
so a call also checks every 200 ms whether the servers' hosts have accepted more of its data. A request on a file also counts the progress of that file's buffered writes.

**Cost.** One `ioctl` for each unfinished flow in every 200 ms of a call.

**Test.** `CallProgressTest`.
