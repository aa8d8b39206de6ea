# One zeroed batch header cost a server its index

**Found by** an independent model-run test of the storage servers.

**Symptom.** One header was zeroed on each of two servers, with a passed `scrub` after each. After a clean restart,
every file gave `EIO`.

**Cause.** The start took a missing header for an old copy of the log, and discarded the intact index. `scrub` read no
headers.

**Fix.** Nothing needs a header from before the checkpoint any more. If one is missing, the start and the cleaner find
the segment's records by a scan of the index, and the start judges the segment by their data. A scrub makes a
checkpoint. Having the scrub read and repair headers would have left the loss in place between scrubs.

**Cost.** One scan of the index for each such segment that a start verifies or the cleaner empties.

**Test.** `BadBlockTest.NoSingleBlockPreventsAStartOrDamagesTwoRecords`,
`BadBlockTest.CleaningNeedsNeitherHeadersNorDeadData`,
`RecoveryTest.AfterAScrubEarlierDamageToMetadataDoesNotAffectAStart`
