# A user opened root's file after `chmod 600` on another mount

**Found by:** an independent model-run test of the metadata service.

**Symptom:** A user held an `O_PATH` descriptor, examined 2,200 other files, and then opened `/proc/self/fd/N`
for writing.

**Cause:** The mount repeats the kernel's check only after it has seen the mode change. An evicted file was
loaded again as unchanged, and the kernel discarded the reply with the new mode.

**Fix:** The mount checks every open of a file whose mode or owner was ever changed. Only a caller that
`/proc` does not show is left to the kernel, and only if a lookup has given it the current mode.

**Cost:** One read of `/proc/PID/status` for each open of such a file.

**Test:** `PermissionTest.AnotherMountsChangeOfModeAppliesToAFileThatLeftTheMountsTable`.
