# A lost `flock` did not fence the command of flock(1)

**Found by:** an independent model-run attempt to break the mount's fixes.

**Symptom:** Under `flock FILE COMMAND`, the command opened the file again and replaced the next holder's
data.

**Cause:** [Fencing by process](lost-lock-second-descriptor.md) knew only the process that took the lock, not
those that inherited it.

**Fix:** The mount cannot know who has inherited a descriptor, so a lost exclusive `flock` fences every
process of its host until it is closed or unlocked.

**Cost:** An unrelated writer of that file on the same host gets `EIO` meanwhile.

**Test:** `LockLeaseTest.ALostFlockFencesAProcessThatHasInheritedIt`.
