# `run` got a job killed at its memory limit

**Found by** a model-run test of the clients.

**Cause.** The preload library copied a whole `pwrite` of up to 128 MiB into a shared buffer. The kernel charges such a page to the process that first fills it, so a rank that wrote its whole array needed twice the memory.

**Fix.** A write uses pieces of at most 16 MiB. Reads keep the large buffers, whose pages the mount fills.
Letting the mount allocate the pages was rejected: a process could keep them, and so escape its limit.

**Cost.** With `pwrite` calls of 64 MiB on 16 capped disks, one run each on a loaded host, with the buffers limited by `--shared-memory-size`: one process 33% of the disks' rate instead of 37%, and 16 processes 83% instead of 81%.
On many more servers, a lone writer will lose more; that was not measured.

**Test.** `JobMemoryTest`.
