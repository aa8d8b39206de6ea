# A rollback of less than a heartbeat is not detected (open)

**Found by** reading the code, and then shown on real processes.

**Symptom.** Without parity, a data directory was replaced with a copy from just before an acknowledged write. The
server started, and returned the old bytes.

**Cause.** The copy equals, byte for byte, the disk after a crash at that moment. The log's position leaves the disk
only with a heartbeat. With parity the peers reveal the loss, unless the one that holds the parity is absent.

**No fix.** No change to the store can distinguish the two cases. Either each acknowledgement waits until another
machine has stored the position, or every crash counts as a loss. The first would put etcd, or a second server, into
every commit of a cluster that has chosen to have no redundancy. It was not attempted;
`LogWriter::Listener::RecordCommit` is where it would wait.
