# A nearly full file system hung the store

**Found by** an independent model-run test of the storage servers.

**Symptom.** With room for a flush of the index but not for a compaction, writes and truncates timed out, and SIGTERM
had no effect.

**Cause.** RocksDB delays a flush at 20 uncompacted files, and does not report the failed compaction to it.

**Fix.** Its write stalls are off, and the log [returns space](index-fills-file-system.md) for the compaction.

**Cost.** Lookups search more files until then.

**Test.** `SmallFileSystemTest.FlushesOfTheIndexDoNotWaitForACompactionThatHasNoSpace`
