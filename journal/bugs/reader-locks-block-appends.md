# A reader's locks made the owner's appends fail

**Found by** an independent model-run test of the metadata service.

**Symptom.** A user with read access took 16,384 shared record locks on a log. Its owner's appends gave `EIO`.

**Cause.** The internal append lock counted against the same limit.

**Fix.** Each kind of lock has its own limit. A user's lock beyond it now gives `ENOLCK` instead of `EIO`.

**Cost.** None.

**Test.** `MetadataSpaceTest.RecordLocksAtTheirLimitDoNotBlockAnAppend`.
