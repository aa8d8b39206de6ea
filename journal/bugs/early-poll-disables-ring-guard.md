# A poll at the mount's start disabled the guard of io_uring offsets

**Found by:** an independent model-run test of the mount on Linux 6.12.

**Symptom:** A program polled a file while the mount [probed the kernel](io-uring-guard-trusts-version.md). Of three later writes with `O_DIRECT` at offset -1, only the last remained.

**Cause:** Between its two probes, the mount needed no polls and answered `ENOSYS`. The kernel then never sends another.

**Fix:** It probes `O_DIRECT` first, so the default of the other case keeps polls on until both results are known.

**Cost:** None.

**Test:** `RingDetectorTest.APollDuringTheProbeDoesNotDisablePolls`.
