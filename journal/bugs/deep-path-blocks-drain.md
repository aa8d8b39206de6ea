# One very deep path made every drain fail

**Found by** an independent model-run test of the tools. A file below 4,200 directories gave "reply size exceeds 1048576".

**Cause.** A listing did not bound the size of one path.

**Fix.** A path beyond 4,095 bytes is listed as `...` and its last components. The drain uses ids, and paths only in messages.

**Test.** `MigrationTest.AListingShortensAPathThatExceedsAMessage`.
