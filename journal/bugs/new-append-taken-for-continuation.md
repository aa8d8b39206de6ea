# A new append was stored before another host's completed write

**Found by** an independent model-run test of the fix of [split appends](extension-splits-large-append.md), which caused it.
After an append of exactly 1 MiB, the mount was paused while another host wrote at 8 MiB. The next append succeeded at 1 MiB.

**Cause.** The mount took it for the rest of the first call. It assumed that the other write would have changed the offset of a new call, but that write waits only 1 s for a silent mount.

**Fix.** The mount reads the size of a libaio call with one control block. If the size is unknown, the file has grown, and the previous request began over 1 s ago,
the request gets `ESTALE`, unless the inode had grown before that request's reply.
A call of known size never continues one of unknown size, as a `write` after an io_uring append did.

**Cost.** In that case a new call must be repeated, and a long one returns a short count.

**Test.** `UntracedAppendTest.ANewCallFollowsAWriteThatAPausedMountHasMissed`, `AppendOrderTest.AWriteIsNotTheRestOfAnIoUringAppend`, `UnannouncedLargeAppendTest.IsNotSplitWithLibaio`.
