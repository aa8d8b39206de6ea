# Two drains at once left a file with one disk

**Found by** an independent model-run test of the operator's runbooks. One drain never ended, and writes timed out.

**Cause.** Each command checked the files before the other had marked its server.

**Fix.** The check is repeated on the latest view, and the transaction that starts the move is conditional on that view.

**Test.** `DrainSafetyTest.TheSecondOfTwoDrainsCopiesAFileThatWouldKeepOneDisk`.
