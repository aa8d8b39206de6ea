# `scrub`, `damaged` and `doctor` ignored rebuilt and drained shards

**Found by** an independent model-run test of failover, and one of the tools.

**Symptom.** `scrub` passed over flipped bits in relocated data, so the next lost disk lost data. With both copies
corrupt, reads gave `EIO` and no command reported it.

**Cause.** An acting owner stores no files, so its listing was empty, and delegates leave their copies to the home. The
commands also left retired shards out.

**Fix.** An acting owner takes its files from the metadata service, verifies each copy, and has the delegate store a
damaged one again. It lists the fragments that it could not recover, and the disks that store its damage marks report
those. The commands ask every shard of the view.

**Cost.** A scrub moves a rebuilt shard's data through its acting owner.

**Test.** `DamageTest.ScrubRepairsAndReportsTheDataOfADrainedServer`
