# A pause of a mount deleted its open, unlinked files

**Found by:** independent model-run tests of the mount and of the metadata service.

**Symptom:** A mount with an unlinked scratch file was stopped for 15 s. Reads of the file then gave `ESTALE`.

**Cause:** The expiry of a session's lease was taken for the death of its mount. An unlink that arrived after
that expiry deleted the file at once, open or not.

**Fix:** An expired session loses its locks but keeps its orphans, and a mount that returns goes on renewing
it. An unlink under an expired session is refused and repeated under a new one. A session records its process,
so any mount on that host can establish that it has exited, and then closes it. For a host that never returns
there are `reclaim --silent-mounts --delete` and a limit of 24 hours.

A closed TCP connection was rejected as proof of death: a client also closes one after a timeout, just before
a partition.

**Cost:** The unlinked files of a killed mount take space and quota, and hold up a drain, until its host
mounts again, for at most 24 hours. Each mount makes one call every 10 s, which the service answers from
memory.

**Test:** `OrphanTest.*`, `SessionTest.TheRetentionOfOrphansEndsOnlyForAHolderThatStaysSilent`,
`SessionTest.AnExpiredSessionWithoutOrphansIsDeletedAndRemovesNoName`.
