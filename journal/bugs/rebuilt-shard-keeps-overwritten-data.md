# Overwritten data of a rebuilt shard was not freed after a restart

**Found by** an independent model-run test of failover.

**Symptom.** A narrow file was overwritten, and its acting owner's host restarted at once. 59 MiB stayed in use instead
of 32.

**Cause.** Jobs exist only in memory, and the sweep after a start found no files on an acting owner.

**Fix.** The acting owner of a rebuilt shard sweeps the files that the metadata service lists.

**Cost.** Each start of such an owner lists the descriptors of its shard once, in the background.

**Test.** `RebuiltShardTest.NewActingOwnerFreesOverwrittenData`
