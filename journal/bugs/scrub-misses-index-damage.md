# `scrub` passed with a damaged index

**Found by** an independent model-run test of the storage servers.

**Symptom.** A bit of RocksDB's manifest flipped on two servers in turn, with a passed `scrub` after each. A clean
restart lost the files.

**Cause.** Only a start reads the manifest, and the scrub read the tables only through caches.

**Fix.** Every flush of the index writes a new manifest from memory. A scrub forces one, verifies all tables from the
disk, and rewrites both superblock copies.

**Cost.** A new manifest file for each checkpoint.

**Test.** `DamagedIndexTest.AScrubRepairsTheManifestAndReportsADamagedTable`
