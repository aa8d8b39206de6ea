# Lost data read as zeros after the rebuild of its parity's server

**Found by** an independent model-run test of the core.

**Symptom.** A fragment and its parity were corrupt, and reads gave `EIO`. The holder was lost and rebuilt. When the home then failed over, the bytes read as zeros.

**Cause.** A pass adds a placeholder only if another server may have lost parity, and only a server that repairs its own disk said so. The rebuild therefore left no record of the fragment outside its home.

**Fix.** An acting owner says so too until its shard is rebuilt.

**Cost.** None.

**Test.** `FailedWriteTest.KnownLossOutlastsTheRebuildOfTheServerWithItsParity`
