# A medium error was not repaired from parity

**Found by** an independent model-run test of the storage servers.

**Symptom.** With one bad sector, reads returned `ENODATA`, and `scrub` stopped without a repair.

**Cause.** Only `EIO` started a repair. Linux reports a medium error as `ENODATA`, and has a dozen more codes, of which
`EAGAIN` and `ENOSPC` have other meanings in the store, as has a file system's `EUCLEAN`.

**Fix.** `LogDevice` converts every error of a read, write or flush to `EIO`. `ENODATA` and `EILSEQ` from the index
count as damage. The simulated disk returns such codes, and has bad blocks.

**Cost.** None.

**Test.** `BadBlockTest.AMediumErrorIsReportedAsDamage`
