# A delayed copy applied a call that had been refused

**Found by** reading the space limits, then reproduced in the simulator.

**Symptom.** With etcd above 55% of its quota, a create returned `ENOSPC`, and a delayed copy of the request created the file later. A lock
that was refused for space, or at the limit of locks, could be granted in the same way.

**Cause.** These outcomes were not stored, so that failing calls could not fill etcd.

**Fix.** The service stores the request's sequence under one of 256 keys of its client, which blocks that request and the earlier ones that
map to the key. A client whose request is blocked sends it again under a new id. The keys expire like outcomes. A lock's error is stored in its session.

Waiting for room was rejected, because `open` with `O_CREAT` of an existing file would wait for minutes. So was a new request epoch for each failure,
with which one user's failing calls would restart everyone's.

**Cost.** One more comparison in each mutation, and a read in each retry. While the keys exist, the client's mutations run twice.

**Tests.** `MetadataSpaceTest.ADelayedCopyOfARefusedMutationIsNotApplied` and `ADelayedCopyOfARefusedLockIsNotGranted`.
