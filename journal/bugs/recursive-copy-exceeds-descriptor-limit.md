# `cp -r` failed under a low descriptor limit

**Found by** an independent model-run test of the tools. 600 small files failed under `ulimit -n 256`. Under `ulimit -v` the only message was "Resource temporarily unavailable".

**Cause.** It always copied 256 files at once, each on a thread.

**Fix.** It copies at most a quarter of the descriptor limit at once. A thread that cannot start still fails the copy, with an error that names the limits.

**Test.** `DescriptorLimitTest.ARecursiveCopyStaysWithinTheLimit`.
