# `etcd backup` removed compressed and renamed snapshots

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `gzip stripeflow-etcd-*.db`, the next backup deleted those files, whatever `--keep` said.

**Cause.** Every name with the prefix and without the extension `.db` counted as an incomplete snapshot.

**Fix.** Only the names that the command generates are counted or removed.

**Test.** The backup test of `LifecycleTest`, whose old snapshots now have such names, beside a compressed and a renamed one.
