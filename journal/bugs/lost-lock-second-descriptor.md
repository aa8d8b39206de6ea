# A lost lock did not fence a second descriptor

**Found by:** two independent model-run tests, of the mount and of the metadata service.

**Symptom:** After its lease had expired, the old holder replaced the next holder's data with
`copy_file_range`, `ftruncate` and `O_TRUNC`.

**Cause:** The mount recognized a holder by the kernel's lock owner, which those requests lack. `fallocate`,
`truncate` and every second descriptor of a `flock` holder had the same gap.

**Fix:** A lock records its process, and every change is matched by process too. Processes outside the mount's
PID namespace cannot be told apart, so a lost lock of one fences the ownerless requests of all.

**Cost:** One read of `/proc/PID/status` for each lock, and for each change of a file that another owner on
the host has locked.

**Test:** `LockLeaseTest.ALostLockFencesEveryChangeThroughAnotherDescriptor`.
