# A restore of etcd and one lost disk gave old bytes and zeros

**Found by** an independent model-run test of the operator's runbooks. Of 48 stripe units, 8 were old and 4 were zeros, and
`scrub` passed.

**Cause.** The empty disk got an incarnation that was used already, and a scan leaves out what the requester's own incarnation has
acknowledged.

**Fix.** [No incarnation is issued twice](restore-reuses-incarnations.md).

**Test.** `RestoreTest.AnEmptyDiskGetsTheWritesOfLaterIncarnations`.
