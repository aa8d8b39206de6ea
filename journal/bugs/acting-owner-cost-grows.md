# An acting owner's calls became slower with the number of files and of overwrites

**Found by** model-run tests of the control plane and at the limits.

**Symptoms.** With 7,600 files that were read in turn, each read repeated its file's first load: a lookup and a scan of all its keys. With 7,000, none did.
An overwrite of 8 bytes cost 1.1 ms of CPU time at first, and 7 ms after 6,000 of them.

**Causes.** The cache evicted the least recently used bucket, which such a job needs next, and dropped a file with its last bucket.
A pass frees a fragment at its home before it does so at the delegate. A listing in between cached the fragment again, and nothing removed it.

**Fix.** Buckets are evicted at random, and up to 131,072 files outlast their buckets. A complete listing drops each bucket in which it finds at least as many freed entries as existing ones, and at least 16.

**Rejected.** Erasing only the freed entries could hide a copy that a concurrent listing has just found. A whole bucket can be dropped at any time.

**Result,** in one run each on a loaded host. After the first round of 7,600 files, there is no lookup. Over 15,000 overwrites, samples of 500 cost 0.7, 1.3, 2.4, 1.2, 0.6 and 1.1 ms.
In six further runs, a write after 6,000 overwrites cost 2.1 to 2.9 times as much as one of the first 500, which is above the test's limit of 2.5 in one run. In a trace, the bucket never had more than 66 entries.
The first writes precede the first pass, and from then on passes run without a pause: an acting owner has no free space, so it takes any dead data as urgent.

**Cost.** A layout and a state in memory for each such file. A read that misses the cache still lists one bucket, and the first read of each file still waits for its load.

**Tests.** `ShardDirectoryTest`.
