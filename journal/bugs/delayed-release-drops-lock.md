# A delayed release dropped a newer lock

**Found by:** an independent model-run test of the mount.

**Symptom:** With write-behind and a paused server, a process closed a descriptor and locked the file again.
Another mount then got the same lock.

**Cause:** `close` returned after 5 s while its release still waited for buffered writes. That release then
freed every lock of the owner. By reading, a grant that crossed another thread's close could be recorded after
its release too.

**Fix:** A close marks the owner's record at once. A new lock first completes the release of a marked record,
and a grant whose record was closed meanwhile is requested again.

**Cost:** A lock call after such a close waits for the buffered writes.

**Test:** `DelayedReleaseTest.SparesALockThatFollowsTheClose`.
