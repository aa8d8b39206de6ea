# A fault that waited for a paused server kept other pages stale

**Found by** an independent model-run test of the clients. Each write of another host in the fault's read-ahead range took 1 s, and later loads elsewhere had old bytes.

**Cause.** The threads that drop pages all waited for the locks of that read.

**Fix.** A drop waits for a read only until that is 250 ms old. It then leaves those pages out, which nobody can load yet, and the read is repeated with twice that time.

**Test.** `PausedServerMappingTest.WritesOvertakeAStalledPageRead`.
