# An append replaced a concurrent write across a restart

**Found by** reading the [first fix](append-replaces-write.md), and then shown in the simulator.

**Cause.** A write learns of a concurrent append from an announcement in a server's memory. A restart or an eviction lost it.

**Fix.** Each acknowledgement says how far back the server's announcements reach. An older write then stores its bytes again, but only
if the file has had an append. A mount's first append to a file already writes to etcd, and now records the file's id there.
4,093 buckets each keep their highest id, so nothing needs deleting.

Repeating every such write was rejected: in any file, bytes that another client has overwritten could then come back. Durable announcements would need a new disk format.

**Cost.** A write that spans a server's start makes one call to the metadata service. In a file with appends, or an older one in the same bucket, it is sent twice.
A buffered write must keep its versions, so it fails with `EIO` [if an append may be later](server-restart-fails-buffered-write.md).

**Test.** `AppendRestartTest.AnAppendDoesNotReplaceTheWrite`.
