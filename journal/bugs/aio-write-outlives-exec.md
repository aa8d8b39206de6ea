# An `aio_write` outlived `exec`

**Found by** an independent model-run test of the clients.

**Symptom.** A stalled write replaced the new program's acknowledged data in 7 of 16 files.

**Cause.** The mount ran the transfer without a pending request, and only a close ended it.

**Fix.** The library leaves POSIX aio to the C library, whose threads make ordinary calls. Every remaining transfer is one
blocking ioctl.

**Cost.** The requests of one descriptor run one at a time, as on the mount alone.

**Test.** `Preloaded.WriterExitTest.AnAioWriteEndsAtExec`
