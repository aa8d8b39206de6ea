# The mount refused an open that a capability allows

**Found by:** an independent model-run attempt to break the mount's fixes.

**Symptom:** With the mount in its own PID namespace, a user with `CAP_DAC_READ_SEARCH` got `EACCES` for a
file whose mode had been changed. It was a regression.

**Cause:** [The new check of every open](permission-check-after-eviction.md) left an invisible caller's groups
to the kernel, but not its capabilities.

**Fix:** It leaves the whole decision on such a caller to the kernel, if the kernel has the current mode.

The kernel discards an attribute reply that overlaps a write, so after a change the mount first makes sure that it has applied one.
If that fails, as without the mount point, the mount still decides by the caller's user and group id alone.

**Cost:** The first `stat` or `open` of such a caller after a change of mode or owner starts a thread.

**Test:** `PermissionTest.TheKernelDecidesOnTheCapabilitiesOfACallerThatTheMountCannotSee`.
